"""An open file must keep its accepted writes while a thin pool is full."""

import os
import time

from harness import BackgroundCall, expect_equal, get_outcome, read_file, register_case

DATA = b"accepted" * 1024


def write_to_full_pool(cluster, *fault_arguments):
    """Returns the file's descriptor, and its path on a peer."""
    writer, peer = cluster.start_nodes("writer", "peer", lease_seconds=20)
    descriptor = os.open(f"{writer}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    cluster.inject_fault("--no-space", *fault_arguments)
    os.write(descriptor, DATA)
    return descriptor, f"{peer}/log"


@register_case("new_blocks", "all_sectors")
def check_background_commit(cluster, variant):
    fault_arguments = ["--kind", "write"] if variant == "new_blocks" else []
    descriptor, peer_path = write_to_full_pool(cluster, *fault_arguments)
    # The commit starts when the write lock is 2 s old.
    time.sleep(3.5)
    cluster.clear_faults()
    expect_equal(get_outcome(os.write, descriptor, DATA), len(DATA), "the next write")
    expect_equal(get_outcome(os.fsync, descriptor), "ok", "fsync")
    expect_equal(read_file(peer_path), 2 * DATA, "the contents")


@register_case()
def check_read_by_peer(cluster):
    _, peer_path = write_to_full_pool(cluster, "--kind", "write")
    read = BackgroundCall(read_file, peer_path)
    time.sleep(1)
    cluster.clear_faults()
    expect_equal(read.receive_outcome(), DATA, "the contents")


@register_case()
def check_repeated_fsync(cluster):
    descriptor, peer_path = write_to_full_pool(cluster, "--kind", "write")
    for _ in range(2):
        expect_equal(get_outcome(os.fsync, descriptor), "ENOSPC", "fsync without space")
    cluster.clear_faults()
    expect_equal(get_outcome(os.fsync, descriptor), "ok", "fsync")
    expect_equal(read_file(peer_path), DATA, "the contents")


@register_case()
def check_writes_outlive_failed_close(cluster):
    descriptor, peer_path = write_to_full_pool(cluster, "--kind", "write")
    expect_equal(get_outcome(os.close, descriptor), "ENOSPC", "close")
    # The peer's request makes the writer repeat its commit.
    read = BackgroundCall(read_file, peer_path)
    read.receive_outcome(5)
    cluster.clear_faults()
    expect_equal(read_file(peer_path), DATA, "the contents")
    expect_equal(get_outcome(os.rename, peer_path, f"{peer_path}.1"), "ok", "rename")


@register_case()
def check_unmount_after_failed_close_marks_file(cluster):
    descriptor, peer_path = write_to_full_pool(cluster, "--kind", "write")
    expect_equal(get_outcome(os.close, descriptor), "ENOSPC", "close")
    cluster.run_command("umount", cluster.get_mount_point("writer")).check_returncode()
    expect_equal(get_outcome(read_file, peer_path), b"", "the contents")
    cluster.clear_faults()
    expect_equal(get_outcome(os.rename, peer_path, f"{peer_path}.1"), "EIO", "rename")


@register_case("writer", "peer")
def check_file_is_deleted_after_failed_close(cluster, variant):
    descriptor, peer_path = write_to_full_pool(cluster, "--kind", "write")
    expect_equal(get_outcome(os.close, descriptor), "ENOSPC", "close")
    path = f"{cluster.get_mount_point(variant)}/log"
    expect_equal(get_outcome(os.unlink, path), "ok", "unlink")
    expect_equal(get_outcome(os.stat, peer_path), "ENOENT", "stat")
