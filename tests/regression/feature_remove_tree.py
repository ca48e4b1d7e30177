"""diskbound remove-tree, on mounts that have cached the tree."""

import os
import signal

from harness import (
    expect_equal,
    expect_true,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from snapshot_commands import expect_clean_volume, get_error, read_tree, run_diskbound


def create_tree(top):
    for directory in (top, f"{top}/a", f"{top}/a/\udcff\n"):
        os.mkdir(directory)
        for index in range(30):
            write_file(f"{directory}/{index}", b"%d" % index)
    os.symlink("/", f"{top}/link")


def count_inodes(root):
    statistics = os.statvfs(root)
    return statistics.f_files - statistics.f_ffree


@register_case("healthy", "kill", "pause")
def check_removed_tree_is_freed(cluster, variant):
    victim, peer = cluster.start_nodes("victim", "peer")
    create_tree(f"{peer}/t")
    for _ in range(10):
        for root in (victim, peer):
            read_tree(root)
    with open(f"{peer}/t/a/log", "w+b", buffering=0) as log:
        log.write(b"before")
        run_diskbound(cluster, "remove-tree", f"{victim}/t/")
        for root in (victim, peer):
            expect_true(not os.path.exists(f"{root}/t/a/0"), f"{root} has t/a/0")
            expect_equal(os.listdir(root), [], f"the entries of {root}")
        if variant != "healthy":
            cluster.signal_node(
                "victim", signal.SIGKILL if variant == "kill" else signal.SIGSTOP
            )
            cluster.wait_for_takeover("victim")
        wait_until(
            lambda: count_inodes(peer) == 2, "only the root and the open file are left"
        )
        log.write(b" and after")
        os.fsync(log.fileno())
        expect_equal(
            os.pread(log.fileno(), 99, 0), b"before and after", "the open file"
        )
    if variant == "kill":
        cluster.stop_node("victim", signal.SIGKILL)
    elif variant == "pause":
        cluster.resume_until_rejoin("victim")
    expect_clean_volume(cluster)


@register_case()
def check_snapshot_keeps_a_removed_tree(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    run_diskbound(cluster, "project", "create", f"{root}/p")
    create_tree(f"{root}/p/t")
    expected = read_tree(f"{root}/p")
    run_diskbound(cluster, "snapshot", "create", f"{root}/p@s")
    for path, text in [
        ("p", "project"),
        ("p/t/link", "Not a directory"),
        ("p/t/..", "name of a directory"),
        ("p/.snapshots/s/t", "Read-only"),
    ]:
        error = get_error(cluster, "remove-tree", f"{root}/{path}")
        expect_true(text in error, f"the error for {path} is {error!r}")
    count = count_inodes(root)
    run_diskbound(cluster, "remove-tree", f"{root}/p/t")
    wait_until(
        lambda: count_inodes(root) < count - 70, "the files are retained in bulk"
    )
    run_diskbound(cluster, "snapshot", "create", f"{root}/p@t")
    changes = run_diskbound(cluster, "snapshot", "diff", f"{root}/p@s", f"{root}/p@t")
    expect_true(
        "t" in changes.replace("/", " ").split(), f"the changes are {changes!r}"
    )
    expect_equal(read_tree(f"{root}/p/.snapshots/s"), expected, "the snapshot")
    expect_equal(read_file(f"{root}/p/.snapshots/s/t/a/7"), b"7", "a retained file")
    expect_clean_volume(cluster)


@register_case()
def check_tree_with_a_mount_point_is_refused(cluster):
    (root,) = cluster.start_nodes("node")
    raw = f"{root}/t/raw data"
    os.makedirs(raw)
    os.mkdir(f"{root}/t/raw")
    write_file(f"{raw}/scene", b"scene")
    os.symlink(".", f"{root}/link")
    cluster.run_command("mount", "--bind", "--read-only", raw, raw).check_returncode()
    try:
        for path in (raw, f"{root}/t", f"{root}/link/t/"):
            error = get_error(cluster, "remove-tree", path)
            expect_true("mount point" in error, f"the error for {path} is {error!r}")
        run_diskbound(cluster, "remove-tree", f"{root}/t/raw")
        expect_equal(read_file(f"{raw}/scene"), b"scene", "the file below the mount")
    finally:
        cluster.run_command("umount", raw)
