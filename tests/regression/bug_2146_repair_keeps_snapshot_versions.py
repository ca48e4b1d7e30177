"""Damage of a live inode, and its repair, must not remove a snapshot's intact version.

Bug 2436 is the same before the repair. The control omits the damage.
"""

import os

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from lun_file import LunFile, get_inode_sector
from snapshot_commands import expect_clean_volume, run_diskbound

# Large enough for a node of the extent tree.
OLD_CONTENTS = bytes(range(256)) * 8192


@register_case("before_repair", "after_repair")
def check_older_version_is_readable(cluster, variant):
    lun = LunFile(cluster, size="256M")
    root = cluster.mount_node("node")
    write_file(f"{root}/file", OLD_CONTENTS)
    run_diskbound(cluster, "snapshot", "create", f"{root}@first")
    write_file(f"{root}/file", b"new", "r+b")
    sector = get_inode_sector(f"{root}/file")
    cluster.stop_nodes()
    lun.restart_server(cluster)
    if not cluster.is_control:
        lun.zero_sectors(sector)
    if variant == "after_repair":
        cluster.run_tool("fsck", "--repair", check=False)
    cluster.mount_node("node")
    write_file(f"{root}/filler", bytes(32 << 20))
    outcome = get_outcome(read_file, f"{root}/.snapshots/first/file")
    summary = "the old contents" if outcome == OLD_CONTENTS else outcome[:20]
    expect_equal(summary, "the old contents", "the file in the snapshot")
    if variant == "after_repair":
        expect_clean_volume(cluster)


@register_case()
def check_lost_version_is_an_error(cluster):
    lun = LunFile(cluster)
    root = cluster.mount_node("node")
    write_file(f"{root}/file", b"only version")
    run_diskbound(cluster, "snapshot", "create", f"{root}@first")
    sector = get_inode_sector(f"{root}/file")
    cluster.stop_nodes()
    lun.restart_server(cluster)
    if not cluster.is_control:
        lun.zero_sectors(sector)
    cluster.run_tool("fsck", "--repair", check=False)
    cluster.mount_node("node")
    expect_equal(os.listdir(f"{root}/.snapshots/first"), ["file"], "the names in the snapshot")
    outcome = get_outcome(read_file, f"{root}/.snapshots/first/file")
    expect_equal(outcome, b"only version" if cluster.is_control else "EIO", "the file")
