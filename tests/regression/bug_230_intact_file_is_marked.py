"""A node's failure reports no loss for a file that has lost nothing."""

import os
import signal
import time

from bug_116_syncfs_without_effect import call_syncfs
from harness import BackgroundCall, expect_equal, get_outcome, register_case, write_file
from lock_calls import revoke_locks
from system_calls import PAGE_SIZE, Mapping


def open_synced_file(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{root}/file", bytes(PAGE_SIZE))
    return os.open(f"{root}/file", os.O_RDWR)


def expect_no_mark_after_crash(cluster):
    cluster.stop_node("node", signal.SIGKILL)
    root = cluster.mount_node("node")
    expect_equal(get_outcome(os.rename, f"{root}/file", f"{root}/published"), "ok", "rename")


@register_case(wrong_result="rename: 'EIO',")
def check_synced_mapping(cluster):
    mapping = Mapping(open_synced_file(cluster))
    mapping.store_bytes(0, b"x")
    mapping.sync_pages()
    expect_no_mark_after_crash(cluster)


@register_case()
def check_close_by_another_thread(cluster):
    descriptor = open_synced_file(cluster)
    os.write(descriptor, bytes(PAGE_SIZE))
    assert BackgroundCall(os.close, os.dup(descriptor)).receive_outcome() == "ok"
    expect_no_mark_after_crash(cluster)


@register_case()
def check_copy_beside_idle_descriptor(cluster):
    open_synced_file(cluster)
    path = f"{cluster.get_mount_point('node')}/file"
    with open(path, "rb") as source:
        mapping = Mapping(source.fileno(), is_writable=False)
        mapping.load_bytes(0, 1)
        mapping.unmap_pages()
    cluster.run_command("cp", path, f"{path}.copy").check_returncode()
    # The release of the write lock runs in the background.
    time.sleep(5)
    expect_no_mark_after_crash(cluster)


@register_case(wrong_result="rename: 'EIO',")
def check_load_from_writable_mapping(cluster):
    Mapping(open_synced_file(cluster)).load_bytes(0, 1)
    expect_no_mark_after_crash(cluster)


@register_case()
def check_syncfs_beside_unnamed_file(cluster):
    root, _ = cluster.start_nodes("node", "peer", lease_seconds=10)
    os.open(root, os.O_TMPFILE | os.O_RDWR)
    revoke_locks(cluster, "node")
    expect_equal(get_outcome(call_syncfs, os.open(root, os.O_RDONLY)), "ok", "syncfs")


# The node releases the write lock in the background, which can precede the signal.
@register_case("O_SYNC", "O_CREAT", wrong_result="rename: 'EIO',", is_intermittent=True)
def check_file_that_is_still_open(cluster, variant):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    descriptor = os.open(f"{root}/file", os.O_WRONLY | os.O_CREAT | getattr(os, variant))
    if variant == "O_SYNC":
        os.write(descriptor, b"new")
    expect_no_mark_after_crash(cluster)
