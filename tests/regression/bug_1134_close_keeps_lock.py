"""A crash must not mark a file whose last write was followed by close."""

import os
import signal

from harness import expect_equal, get_outcome, read_file, register_case, write_file


@register_case("peer_reader", "O_SYNC", "SEEK_HOLE")
def check_committed_write(cluster, variant):
    """Each variant commits the write before the close."""
    writer, peer = cluster.start_nodes("writer", "peer")
    write_file(f"{writer}/log", b"first")
    if variant == "peer_reader":
        os.open(f"{peer}/log", os.O_RDONLY)
    # Without another handle, the lock would soon be released in the background.
    os.open(f"{writer}/log", os.O_RDONLY)
    flags = os.O_SYNC if variant == "O_SYNC" else 0
    descriptor = os.open(f"{writer}/log", os.O_WRONLY | os.O_APPEND | flags)
    os.write(descriptor, b"second")
    if variant == "SEEK_HOLE":
        os.lseek(descriptor, 0, os.SEEK_HOLE)
    os.close(descriptor)
    cluster.stop_node("writer", signal.SIGKILL)
    cluster.wait_for_takeover("writer")
    expect_equal(read_file(f"{peer}/log"), b"firstsecond", "the contents")
    expect_equal(get_outcome(os.rename, f"{peer}/log", f"{peer}/new"), "ok", "rename")
