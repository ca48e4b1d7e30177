"""Pages stay cached if no process of their node can run."""

import os
import signal

from harness import expect_true, register_case, write_file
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
