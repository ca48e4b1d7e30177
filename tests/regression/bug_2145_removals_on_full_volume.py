"""Deletions of what a snapshot contains, on a full volume. Bug 2407 is the case about times."""

import os
import uuid

from bug_2652_snapshot_delete_needs_space import fill_volume
from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    register_case,
    wait_until,
    write_file,
)
from snapshot_commands import run_diskbound


def take_all_blocks(root):
    fill_volume(f"{root}/filler")
    # A write needs several blocks.
    while get_outcome(os.mknod, f"{root}/{uuid.uuid4()}") != "ENOSPC":
        pass


def fill_beside_snapshot(cluster, file_count):
    """Returns the mount point, whose directory `p/d` has `file_count` files in the snapshot `old`."""
    (root,) = cluster.start_nodes(
        "node", size="200M", lease_seconds=20, mkfs_arguments=("--slots", 16)
    )
    os.makedirs(f"{root}/p/d")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    for index in range(file_count):
        write_file(f"{root}/p/d/{index}", b"")
    run_diskbound(cluster, "snapshot", "create", f"{root}/p@old")
    if not cluster.is_control:
        take_all_blocks(root)
    return root


def remove_emptied_directory(cluster, file_count):
    root = fill_beside_snapshot(cluster, file_count)
    for index in range(file_count):
        os.unlink(f"{root}/p/d/{index}")
    get_outcome(os.unlink, f"{root}/filler")
    run_diskbound(cluster, "snapshot", "delete", f"{root}/p@old")
    wait_until(lambda: os.statvfs(root).f_bavail > 1000, "filler is freed")
    run_diskbound(cluster, "snapshot", "create", f"{root}/p@new")
    if not cluster.is_control:
        take_all_blocks(root)
    expect_equal(get_outcome(os.rmdir, f"{root}/p/d"), "ok", "the rmdir")
    expect_equal(os.listdir(f"{root}/p/.snapshots/new/d"), [], "the snapshot's entries")


@register_case()
def check_emptied_leaf_is_removed(cluster):
    remove_emptied_directory(cluster, 5)


@register_case(wrong_result=r"the rmdir: 'ENOSPC'", is_intermittent=True)
def check_emptied_buckets_are_removed(cluster):
    remove_emptied_directory(cluster, 100)


@register_case(
    wrong_result=r"the directory's modification time is unchanged", is_intermittent=True
)
def check_unlink_changes_directory_times(cluster):
    root = fill_beside_snapshot(cluster, 1)
    previous_time = os.stat(f"{root}/p/d").st_mtime_ns
    os.unlink(f"{root}/p/d/0")
    expect_true(
        os.stat(f"{root}/p/d").st_mtime_ns > previous_time,
        "the directory's modification time is unchanged",
    )
