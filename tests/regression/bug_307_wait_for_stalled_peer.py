"""No call may wait without limit for a peer that only sends heartbeats."""

import os
import signal

from case_cluster import list_descendants
from harness import (
    BackgroundCall,
    expect_equal,
    expect_true,
    read_file,
    register_case,
    write_file,
)
from stalled_peers import stall_request_polls, stall_writer
from system_calls import Mapping


@register_case("stalled_polls", "stopped_helper")
def check_growth_times_out(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    write_file(f"{peer}/file", b"old")
    os.open(f"{peer}/file", os.O_RDONLY)
    writer = os.open(f"{node}/file", os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    if variant == "stalled_polls":
        stall_request_polls(cluster, "peer")
    else:
        os.kill(list_descendants(cluster.node_process_ids["peer"])[0], signal.SIGSTOP)
    outcome = BackgroundCall(os.write, writer, b"new").receive_outcome(4 * cluster.lease_seconds)
    expect_equal(outcome, "ETIMEDOUT", "the append")
    expect_equal(read_file(f"{node}/file"), b"old", "the contents")


def load_first_bytes(descriptor):
    return Mapping(descriptor, is_writable=False).load_bytes(0, 3)


@register_case(wrong_result="the load gives BLOCKED")
def check_page_fault_beside_stalled_writer(cluster):
    node, peer = cluster.start_nodes("node", "peer")
    write_file(f"{peer}/file", b"old")
    client = cluster.start_client()
    descriptor = client.run_call(os.open, f"{node}/file", os.O_RDONLY)
    stall_writer(cluster, "peer", f"{peer}/file")
    client.start_call(load_first_bytes, descriptor)
    outcome = client.receive_outcome(3 * cluster.lease_seconds)
    expect_true(outcome in (b"old", b"new"), f"the load gives {outcome}")
