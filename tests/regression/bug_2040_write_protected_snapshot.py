"""A write-protected copy of a mounted volume must mount with -o ro, and never change."""

import errno
import os
import signal

from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from system_calls import libc

MS_REMOUNT = 32


def protect_lun(cluster):
    cluster.inject_fault("--initiator", "reader", "--no-space")


@register_case()
def check_snapshot_of_mounted_volume_is_readable(cluster):
    (root,) = cluster.start_nodes("writer")
    os.mkdir(f"{root}/tiles")
    write_file(f"{root}/tiles/1.png", b"tile" * 100_000)
    descriptor = os.open(f"{root}/log", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"synced")
    os.fsync(descriptor)
    os.write(descriptor, b" and unsynced")
    cluster.stop_node("writer", signal.SIGKILL)
    protect_lun(cluster)
    reader = cluster.mount_node("reader", "ro")
    expect_equal(sorted(os.listdir(reader)), ["log", "tiles"], "the names")
    expect_equal(read_file(f"{reader}/tiles/1.png"), b"tile" * 100_000, "the tile")
    expect_true(read_file(f"{reader}/log").startswith(b"synced"), "the log is durable")
    assert libc.mount(None, os.fsencode(reader), None, MS_REMOUNT, None) == 0
    for function, *arguments in [
        (os.mkdir, f"{reader}/new"),
        (os.unlink, f"{reader}/tiles/1.png"),
        (os.open, f"{reader}/log", os.O_WRONLY),
    ]:
        outcome = get_outcome(function, *arguments)
        expect_equal(
            outcome,
            errno.errorcode[errno.EROFS],
            f"{function.__name__} after a remount",
        )
    expect_equal(cluster.stop_node("reader"), 0, "the exit code")


@register_case()
def check_changing_lun_is_refused(cluster):
    (root,) = cluster.start_nodes("writer", lease_seconds=8)
    write_file(f"{root}/file", b"old")
    protect_lun(cluster)
    result = cluster.run_tool(
        "mount", cluster.directory, "-o", "ro,node_name=reader", check=False
    )
    expect_true("other hosts are changing it" in result.stderr, result.stderr)
    cluster.stop_node("writer")
    reader = cluster.mount_node("reader", "ro")
    expect_equal(read_file(f"{reader}/file"), b"old", "the contents")
    cluster.mount_node("writer")
    wait_until(lambda: get_outcome(read_file, f"{reader}/file") == "EIO", "reads fail")
