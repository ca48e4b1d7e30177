"""`evict` of a dead node restarted the wait for its takeover, so peers' calls timed out."""

import os
import signal
import time

from harness import BackgroundCall, expect_equal, register_case, write_file


@register_case()
def check_append_during_late_evict(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{peer}/log", b"old")
    write_file(f"{peer}/input", b"old")
    os.open(f"{node}/input", os.O_RDONLY)
    os.write(os.open(f"{node}/log", os.O_WRONLY), b"x")
    cluster.signal_node("node", signal.SIGKILL)
    # The call times out 23 s after the kill: between a takeover at 16 s and one at 26 s.
    time.sleep(3)
    call = BackgroundCall(write_file, f"{peer}/log", b"new", "ab")
    time.sleep(7)
    cluster.run_tool("evict", "node", check=False)
    expect_equal(call.receive_outcome(), "ok", "the peer's append")
