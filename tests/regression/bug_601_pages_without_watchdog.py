"""Pages stay cached if no process of their node can run."""

import os
import select
import signal

from case_cluster import list_descendants, signal_processes
from harness import expect_equal, expect_true, register_case, write_file
from system_calls import Mapping


def kill_stopped_processes(cluster):
    """Kills the watchdog first, because it resumes itself and would invalidate the pages."""
    process_id = cluster.node_process_ids["node"]
    signal_processes([*reversed(list_descendants(process_id)), process_id], signal.SIGKILL)


@register_case("frozen")
@register_case("killed", wrong_result="the mapping has the old data", is_intermittent=True)
def check_page_after_takeover(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer")
    write_file(f"{peer}/file", b"old")
    client = cluster.start_client()
    descriptor = client.run_call(os.open, f"{node}/file", os.O_RDONLY)
    mapping = client.run_call(Mapping, descriptor, is_writable=False)
    assert client.run_call(Mapping.load_bytes, mapping, 0, 3) == b"old"
    cluster.signal_node("node", signal.SIGSTOP, includes_children=True)
    if variant == "killed":
        kill_stopped_processes(cluster)
    cluster.wait_for_takeover("node")
    write_file(f"{peer}/file", b"new", "r+b")
    client.start_call(Mapping.load_bytes, mapping, 0, 3)
    expect_true(client.receive_outcome(5) != b"old", "the mapping has the old data")


@register_case("clean", "dirty")
def check_page_after_restart(cluster, variant):
    is_dirty = variant == "dirty"
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{peer}/file", b"old")
    client = cluster.start_client()
    descriptor = client.run_call(os.open, f"{node}/file", os.O_RDWR if is_dirty else os.O_RDONLY)
    mapping = client.run_call(Mapping, descriptor, is_writable=is_dirty)
    assert client.run_call(Mapping.load_bytes, mapping, 0, 3) == b"old"
    if is_dirty:
        client.run_call(Mapping.store_bytes, mapping, 0, b"old")
    cluster.signal_node("node", signal.SIGSTOP, includes_children=True)
    kill_stopped_processes(cluster)
    cluster.stop_node("node")
    cluster.mount_node("node")
    write_file(f"{peer}/file", b"new", "r+b")
    expect_equal(client.get_outcome(Mapping.load_bytes, mapping, 0, 3), "SIGBUS", "a load")


def map_without_descriptor(cluster, path, size):
    """Returns a client and its mapping, whose first page is cached."""
    client = cluster.start_client()
    descriptor = client.run_call(os.open, path, os.O_RDONLY)
    mapping = client.run_call(Mapping, descriptor, size, is_writable=False)
    client.run_call(os.close, descriptor)
    assert client.run_call(Mapping.load_bytes, mapping, 0, 3) == b"old"
    return client, mapping


def expect_terminated_mapper(cluster, client, mapping):
    # SIGKILL ends a process that ignores SIGBUS, or that gets no CPU time before it.
    outcome = client.get_outcome(Mapping.load_bytes, mapping, 0, 3)
    expect_true(outcome in ("SIGBUS", "SIGKILL"), f"a load gives {outcome}")
    message = f'ended process {client.process_id} ("python'
    expect_equal(cluster.read_log("node").count(message), 1, "the number of log messages")


@register_case("SIG_DFL", "SIG_IGN")
def check_restart_ends_stale_mapper(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{peer}/file", b"old")
    client, mapping = map_without_descriptor(cluster, f"{node}/file", 3)
    client.run_call(signal.signal, signal.SIGBUS, getattr(signal, variant))
    peer_client, peer_mapping = map_without_descriptor(cluster, f"{peer}/file", 3)
    cluster.signal_node("node", signal.SIGSTOP, includes_children=True)
    kill_stopped_processes(cluster)
    cluster.stop_node("node")
    cluster.mount_node("node")
    write_file(f"{peer}/file", b"new", "r+b")
    expect_terminated_mapper(cluster, client, mapping)
    outcome = peer_client.get_outcome(Mapping.load_bytes, peer_mapping, 0, 3)
    expect_equal(outcome, b"new", "a load on the peer")


@register_case("SIGKILL", "SIGTERM")
def check_restart_keeps_mapper_without_pages(cluster, variant):
    """The watchdog has invalidated the pages, and the mapping is too large to be probed."""
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", b"old")
    client, mapping = map_without_descriptor(cluster, f"{node}/file", 1 << 30)
    children = list(map(os.pidfd_open, list_descendants(cluster.node_process_ids["node"])))
    cluster.signal_node("node", getattr(signal, variant))
    for child in children:
        select.select([child], [], [])
    cluster.stop_node("node", 0)
    cluster.mount_node("node")
    expect_equal(client.get_outcome(os.getpid), client.process_id, "a call by the mapper")
    expect_equal(client.get_outcome(Mapping.load_bytes, mapping, 0, 3), "SIGBUS", "a load")
