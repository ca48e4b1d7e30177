"""The takeover of a node without a window freed its slot, although nothing had fenced the node."""

import errno
import os
import time

from harness import expect_equal, expect_true, register_case, write_file


def fill_volume(path):
    with open(path, "wb", buffering=0) as file:
        for chunk_size in (1 << 20, 4096):
            try:
                while True:
                    file.write(b"x" * chunk_size)
            except OSError as error:
                assert error.errno == errno.ENOSPC, error
        os.fsync(file)


@register_case()
def check_mkfs_refuses_paused_node(cluster):
    (writer,) = cluster.start_nodes("writer", size="200M", lease_seconds=8)
    write_file(f"{writer}/file", b"")
    fill_volume(f"{writer}/filler")
    # This node's window takes the last free blocks.
    cluster.mount_node("second")
    time.sleep(2)
    os.chmod(f"{cluster.mount_node('paused')}/file", 0o600)
    cluster.pause_until_takeover("paused")
    cluster.stop_node("second")
    cluster.stop_node("writer")
    result = cluster.run_tool("mkfs", "--force", "--slots", 128, check=False)
    expect_equal(result.returncode, 1, "the exit code of mkfs")
    expect_true("paused" in result.stderr, f"mkfs does not name the node: {result.stderr}")
