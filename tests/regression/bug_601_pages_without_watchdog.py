"""Pages stay cached if no process of their node can run."""

import os
import signal

from harness import expect_equal, expect_true, register_case, write_file
from system_calls import Mapping


@register_case("frozen", "killed", is_open=True)
def check_page_after_takeover(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer")
    write_file(f"{peer}/file", b"old")
    client = cluster.start_client()
    descriptor = client.run_call(os.open, f"{node}/file", os.O_RDONLY)
    mapping = client.run_call(Mapping, descriptor, is_writable=False)
    assert client.run_call(Mapping.load_bytes, mapping, 0, 3) == b"old"
    cluster.signal_node("node", signal.SIGSTOP, includes_children=True)
    if variant == "killed":
        cluster.signal_node("node", signal.SIGKILL, includes_children=True)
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
    cluster.signal_node("node", signal.SIGKILL, includes_children=True)
    cluster.stop_node("node")
    cluster.mount_node("node")
    write_file(f"{peer}/file", b"new", "r+b")
    expect_equal(client.get_outcome(Mapping.load_bytes, mapping, 0, 3), "SIGBUS", "a load")
