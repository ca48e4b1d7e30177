"""A crash after a truncation and close must not mark the intact file."""

import os
import signal

from harness import expect_equal, get_outcome, read_file, register_case


@register_case("write_then_ftruncate", "fsync_then_ftruncate", "ftruncate", "O_TRUNC")
def check_closed_file_is_not_marked(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer")
    cluster.inject_fault("--latency", "1ms")
    descriptor = os.open(f"{node}/file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"data and padding")
    if variant == "fsync_then_ftruncate":
        os.fsync(descriptor)
    elif variant != "write_then_ftruncate":
        os.close(descriptor)
        flags = os.O_RDWR | os.O_TRUNC if variant == "O_TRUNC" else os.O_WRONLY
        descriptor = os.open(f"{node}/file", flags)
    if variant != "O_TRUNC":
        os.ftruncate(descriptor, 4)
    if cluster.is_control:
        os.fsync(descriptor)
    os.close(descriptor)
    cluster.stop_node("node", signal.SIGKILL)
    cluster.wait_for_takeover("node")
    assert read_file(f"{peer}/file") == (b"" if variant == "O_TRUNC" else b"data")
    expect_equal(get_outcome(os.rename, f"{peer}/file", f"{peer}/published"), "ok", "rename")
