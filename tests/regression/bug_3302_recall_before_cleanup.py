"""A node whose helper and watchdog were killed must answer no recall until its pages are gone.

It removes them after its last request, which here waits for another node.
"""

import os
import signal
import time

from case_cluster import list_descendants, signal_processes
from harness import BackgroundCall, expect_equal, expect_true, register_case, write_file
from system_calls import MIB, Mapping

PAUSE_SECONDS = 7


def signal_children(cluster, signal_number):
    signal_processes(list_descendants(cluster.node_process_ids["node"]), signal_number)


def kill_children(cluster):
    signal_children(cluster, signal.SIGSTOP)
    signal_children(cluster, signal.SIGKILL)


def expect_no_old_contents(contents):
    expect_true(contents in (b"new", "SIGBUS"), f"the load after the write gave {contents!r}")


@register_case("O_RDONLY", "O_RDWR")
def check_mapping_beside_long_request(cluster, variant):
    node, peer, paused = cluster.start_nodes("node", "peer", "paused", lease_seconds=20)
    write_file(f"{peer}/file", b"old")
    reader, requester = cluster.start_client(), cluster.start_client()
    descriptor = reader.run_call(os.open, f"{node}/file", getattr(os, variant))
    mapping = reader.run_call(Mapping, descriptor, is_writable=False)
    peer_descriptor = os.open(f"{peer}/file", os.O_WRONLY)
    assert reader.run_call(mapping.load_bytes, 0, 3) == b"old"
    unsynced_descriptor = os.open(f"{paused}/unsynced", os.O_WRONLY | os.O_CREAT)
    os.write(unsynced_descriptor, b"data")
    cluster.signal_node("paused", signal.SIGSTOP)
    requester.start_call(os.path.exists, f"{node}/unsynced")
    time.sleep(0.5)
    kill_children(cluster)

    write = BackgroundCall(os.pwrite, peer_descriptor, b"new", 0)
    if write.receive_outcome(timeout=PAUSE_SECONDS) == "BLOCKED":
        cluster.signal_node("paused", signal.SIGCONT)
    assert write.receive_outcome() == 3
    reader.start_call(mapping.load_bytes, 0, 3)
    # A page fault waits until the node's request has ended.
    time.sleep(0.2)
    cluster.signal_node("paused", signal.SIGCONT)
    expect_no_old_contents(reader.receive_outcome())


@register_case()
def check_page_read_that_waits_for_the_writer(cluster):
    """The write waits for the recall, and that for the page read, which waits for the write."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{peer}/file", b"old")
    os.truncate(f"{peer}/file", 64 * MIB)
    clients = cluster.start_client(), cluster.start_client()
    descriptors = [client.run_call(os.open, f"{node}/file", os.O_RDONLY) for client in clients]
    first, second = (
        client.run_call(Mapping, descriptor, 64 * MIB, is_writable=False)
        for client, descriptor in zip(clients, descriptors)
    )
    peer_descriptor = os.open(f"{peer}/file", os.O_WRONLY)
    assert clients[0].run_call(first.load_bytes, 0, 3) == b"old"
    signal_children(cluster, signal.SIGSTOP)
    write = BackgroundCall(os.pwrite, peer_descriptor, b"new", 0)
    time.sleep(0.5)
    clients[1].start_call(second.load_bytes, 60 * MIB, 3)
    time.sleep(0.5)
    kill_children(cluster)

    expect_equal(write.receive_outcome(), 3, "the peer's write")
    expect_no_old_contents(clients[0].get_outcome(first.load_bytes, 0, 3))
