"""Appends after a peer's truncation, beside page reads, must leave no hole."""

import os
import time

from framework import CaseSkipped
from harness import (
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    write_file,
)
from system_calls import RWF_APPEND, RWF_NOAPPEND
from transfer_calls import SUBMITTERS, start_node_and_peer, write_data

RECORD = b"record"
OLD_SIZE = 3 * 4096 + 100
NEW_SIZE = 100


def expect_contiguous_appends(cluster, node, peer, name, overwrites):
    write_file(f"{peer}/{name}", b"x" * OLD_SIZE)
    appender, reader = cluster.start_client(), cluster.start_client()
    source = reader.run_call(os.open, f"{node}/{name}", os.O_RDONLY)
    target = reader.run_call(os.memfd_create, "copy")
    # With pages and no writable handle, the node leaves the shrink to the next page read.
    reader.run_call(os.sendfile, target, source, 0, OLD_SIZE)
    os.truncate(f"{peer}/{name}", NEW_SIZE)
    descriptor = appender.run_call(os.open, f"{node}/{name}", os.O_WRONLY)
    append = (os.pwritev, descriptor, [RECORD], 0, RWF_APPEND)
    cluster.inject_fault("--initiator", "node", "--kind", "caw", "--latency", "500ms")
    appender.start_call(*append)
    time.sleep(0.2)
    # The page read waits for the append, and keeps the page at the old size locked.
    reader.start_call(os.sendfile, target, source, 0, 0 if cluster.is_control else OLD_SIZE)
    assert appender.receive_outcome() == len(RECORD)
    reader.receive_outcome()
    cluster.clear_faults()
    time.sleep(1)
    if overwrites:
        appender.run_call(os.pwrite, descriptor, b"y", 1)
    appender.run_call(*append)
    appender.run_call(os.fsync, descriptor)
    expect_equal(len(read_file(f"{peer}/{name}")), NEW_SIZE + 2 * len(RECORD), "the size after two appends")


@register_case()
def check_append_beside_page_read(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    for index in range(5):
        expect_contiguous_appends(cluster, node, peer, f"log{index}", overwrites=False)


@register_case()
def check_append_after_an_overwrite(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    for index in range(5):
        expect_contiguous_appends(cluster, node, peer, f"log{index}", overwrites=True)


@register_case("untraceable_caller", "aio", "io_uring", "io_uring_worker")
def check_repeated_write(cluster, variant):
    node, peer = start_node_and_peer(cluster, variant)
    write_file(f"{peer}/file", b"")
    descriptor = os.open(f"{node}/file", os.O_RDWR | os.O_DIRECT)
    os.write(descriptor, b"x" * 65536)
    os.truncate(f"{peer}/file", 0)
    os.lseek(descriptor, 0, os.SEEK_END)
    os.fsync(descriptor)
    outcomes = []
    while len(outcomes) < 20 and 4 not in outcomes:
        outcomes.append(get_outcome(write_data, SUBMITTERS[variant], descriptor, b"data", 4096))
    expect_equal(outcomes[-1], 4, f"the result of attempt {len(outcomes)}")
    expect_equal(read_file(f"{peer}/file"), bytes(4096) + b"data", "the contents")


@register_case()
def check_position_after_link(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{peer}/file", b"")
    reader = os.open(f"{node}/file", os.O_RDONLY)
    appender = os.open(f"{node}/file", os.O_WRONLY | os.O_APPEND)
    os.write(appender, b"a" * 9000)
    os.truncate(f"{peer}/file", 1000)
    os.lseek(reader, 0, os.SEEK_END)
    os.fsync(appender)
    os.write(appender, b"b" * 100)
    os.link(f"{node}/file", f"{node}/link")
    os.write(appender, b"c" * 10)
    expect_equal(os.lseek(appender, 0, os.SEEK_CUR), 1110, "the position")


@register_case()
def check_untraceable_no_append_keeps_offset(cluster):
    node, peer = start_node_and_peer(cluster, "untraceable_caller")
    write_file(f"{peer}/file", b"")
    descriptor = os.open(f"{node}/file", os.O_RDWR | os.O_APPEND)
    os.write(descriptor, b"a" * 9000)
    os.truncate(f"{peer}/file", 1000)
    for _ in range(3):
        os.lseek(descriptor, 0, os.SEEK_END)
        os.fsync(descriptor)
        os.write(descriptor, b"b" * 100)
    if get_outcome(os.pwritev, descriptor, [b"X"], 5000, RWF_NOAPPEND) == "ENOTSUP":
        raise CaseSkipped("the kernel lacks RWF_NOAPPEND")
    expect_equal(read_file(f"{peer}/file").find(b"X"), 5000, "the offset")
