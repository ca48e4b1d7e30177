"""The close of a new file must commit it, although its caller has opened the file a second time.

The control case moves the second descriptor to a number above 9.
"""

import fcntl
import os
import signal

from harness import expect_equal, get_outcome, read_file, register_case


def close_created_descriptor(path, variant, min_descriptor):
    created = os.open(path, os.O_RDWR | os.O_CREAT)
    opened = os.open(path, os.O_WRONLY if variant == "write" else os.O_RDONLY)
    second = fcntl.fcntl(opened, fcntl.F_DUPFD, min_descriptor)
    assert (second > 9) == (min_descriptor > 9)
    os.close(opened)
    if variant == "write":
        os.write(second, b"data")
    else:
        os.ftruncate(created, 4)
    os.close(created)


@register_case("write", "truncation")
def check_closed_file_is_renamed(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    min_descriptor = 10 if cluster.is_control else 0
    client = cluster.start_client()
    client.run_call(close_created_descriptor, f"{node}/file", variant, min_descriptor)
    cluster.signal_node("node", signal.SIGKILL)
    cluster.wait_for_takeover("node")
    expect_equal(get_outcome(os.rename, f"{peer}/file", f"{peer}/renamed"), "ok", "the rename")
    expected = b"data" if variant == "write" else bytes(4)
    expect_equal(read_file(f"{peer}/renamed"), expected, "the contents")
