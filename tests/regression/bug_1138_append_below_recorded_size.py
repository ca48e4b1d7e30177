"""RWF_APPEND must not overwrite a record that a peer appends while the request is being built."""

import os
import signal

from bug_1051_zeros_beside_append import RECORD, append_from_mapping, is_in_append
from harness import (
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)


@register_case("local_truncation", "peer_truncation", "failed_write")
def check_append_beside_push(cluster, variant):
    node, peer, source = cluster.start_nodes("node", "peer", "source", lease_seconds=20)
    write_file(f"{source}/record", RECORD)
    write_file(f"{node}/log", b"x" * 1000)
    os.open(f"{node}/log", os.O_RDONLY)
    writer = cluster.start_client()
    descriptor = writer.run_call(os.open, f"{node}/log", os.O_WRONLY)
    if variant == "local_truncation":
        os.truncate(f"{node}/log", 0)
    elif variant == "peer_truncation":
        os.truncate(f"{peer}/log", 0)
        write_file(f"{node}/log", b"other", "ab")
    else:
        cluster.inject_fault("--initiator", "node", "--no-space")
        call = (os.pwritev, descriptor, [RECORD], 0, os.RWF_APPEND)
        assert writer.run_call(get_outcome, *call) == "ENOSPC"
        cluster.clear_faults()
    expected = read_file(f"{peer}/log") + b"peer's record" + RECORD
    writer.start_call(
        append_from_mapping,
        descriptor,
        writer.run_call(os.open, f"{source}/record", os.O_RDONLY),
        cluster.node_process_ids["source"],
    )
    wait_until(lambda: is_in_append(writer.process_id), "the append has started")
    write_file(f"{peer}/log", b"peer's record", "ab")
    cluster.signal_node("source", signal.SIGCONT)
    assert writer.receive_outcome() == len(RECORD)
    expect_equal(read_file(f"{peer}/log")[-30:], expected[-30:], "the end of the file")
