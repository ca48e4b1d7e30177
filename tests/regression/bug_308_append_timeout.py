"""An append that times out without an effect must give a retryable error."""

import os

from framework import CaseSkipped
from harness import (
    BackgroundCall,
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    write_file,
)
from stalled_peers import stall_request_polls, stall_writer
from system_calls import MIB, submit_aio
from transfer_calls import write_data


@register_case()
def check_append_beside_stalled_writer(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    write_file(f"{peer}/file", b"old")
    appender = os.open(f"{node}/file", os.O_WRONLY | os.O_APPEND)
    stall_writer(cluster, "peer", f"{peer}/file")
    expect_equal(get_outcome(os.write, appender, b"x"), "ETIMEDOUT", "the append")
    cluster.clear_faults()
    os.write(appender, b"x")
    expect_equal(
        read_file(f"{node}/file"), b"newx", "the contents after the repetition"
    )


@register_case()
def check_asynchronous_append(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    appender = os.open(
        f"{node}/file", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT
    )
    record = b"x" * 512
    write_data(submit_aio, appender, record, 0)
    os.fsync(appender)
    stall_writer(cluster, "peer", f"{peer}/file")
    expect_equal(
        get_outcome(write_data, submit_aio, appender, record, 0),
        "ETIMEDOUT",
        "the append",
    )
    cluster.clear_faults()
    write_data(submit_aio, appender, record, 0)
    expect_equal(
        read_file(f"{node}/file"), b"new" + record[3:] + record, "the contents"
    )


@register_case(wrong_result="close gives EIO", is_intermittent=True)
def check_close_beside_stalled_reader(cluster):
    """The peer's open commits the growth, whose push the close then waits for."""
    node, peer = cluster.start_nodes("node", "peer")
    write_file(f"{node}/file", b"old")
    stall_request_polls(cluster, "peer")
    writer = os.open(f"{node}/file", os.O_WRONLY | os.O_APPEND)
    os.write(writer, b"er")
    os.open(f"{peer}/file", os.O_RDONLY)
    outcome = BackgroundCall(os.close, writer).receive_outcome(
        3 * cluster.lease_seconds
    )
    cluster.clear_faults()
    expect_true(outcome in ("ok", "ETIMEDOUT"), f"close gives {outcome}")


@register_case(wrong_result="the result of the append: 'EIO',", is_intermittent=True)
def check_partly_stored_asynchronous_append(cluster):
    """The first parts fit into the write buffer, and a later one waits for the stalled LUN."""
    (node,) = cluster.start_nodes("node", mount_options="io_timeout=5s", lease_seconds=20)
    flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT
    appender = get_outcome(os.open, f"{node}/file", flags)
    if isinstance(appender, str):
        raise CaseSkipped(f"the open has exceeded io_timeout: {appender}")
    cluster.inject_fault("--initiator", "node", "--kind", "write", "--stall")
    outcome = get_outcome(write_data, submit_aio, appender, b"x" * (128 * MIB), 0)
    cluster.clear_faults()
    status = get_outcome(os.fstat, appender)
    if isinstance(status, str):
        raise CaseSkipped(f"the fstat has exceeded io_timeout: {status}")
    expect_equal(outcome, status.st_size or "ETIMEDOUT", "the result of the append")
