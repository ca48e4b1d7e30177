"""fsck --repair salvages the files that remove-tree has freed, if their bitmap is lost."""

import os

from harness import expect_equal, register_case, wait_until, write_file
from lun_file import SECTOR_SIZE, LunFile, get_inode_sector
from snapshot_commands import run_diskbound

FILE_COUNT = 20
GROUP_RECORD_TYPE = 11
ROOT_BUCKET_INDEX = 2
SECTORS_PER_GROUP = 8192


def zero_group_records(lun):
    """Each region of a small volume has one group, which starts with its record."""
    end_sector = os.fstat(lun.descriptor).st_size // SECTOR_SIZE
    for sector in range(lun.find_first_record(GROUP_RECORD_TYPE), end_sector, SECTORS_PER_GROUP):
        lun.zero_sectors(sector)


def expect_removed_files_stay_removed(cluster, loses_entries):
    lun = LunFile(cluster, lease_seconds=4)
    mount = cluster.mount_node("node")
    os.mkdir(f"{mount}/directory")
    write_file(f"{mount}/directory/damaged", b"data")
    damaged_sector = get_inode_sector(f"{mount}/directory/damaged")
    bucket_sector = get_inode_sector(f"{mount}/directory") + ROOT_BUCKET_INDEX
    os.mkdir(f"{mount}/tree")
    for index in range(FILE_COUNT):
        write_file(f"{mount}/tree/{index}", b"deleted data")
    # The node closes the files' handles in the background.
    cluster.stop_nodes()
    cluster.mount_node("node")
    if cluster.is_control:
        cluster.run_command("rm", "-r", f"{mount}/tree")
    else:
        run_diskbound(cluster, "remove-tree", f"{mount}/tree")

    def is_tree_freed():
        status = cluster.get_json("status")
        return status["inode_count"] <= 3 and status["orphan_count"] == 0

    wait_until(is_tree_freed, "the tree is freed")
    cluster.stop_nodes()
    lun.restart_server(cluster)
    zero_group_records(lun)
    # The repair searches groups without a bitmap only if an inode is missing.
    lun.zero_sectors(damaged_sector)
    if loses_entries:
        lun.zero_sectors(bucket_sector)
    assert cluster.run_tool("fsck", "--repair", check=False).returncode == 1

    cluster.mount_node("node")
    directory = f"{mount}/lost+found"
    names = os.listdir(directory) if os.path.exists(directory) else []
    expect_equal(len(names), 0, "the number of salvaged files")


@register_case()
def check_removed_files_stay_removed(cluster):
    expect_removed_files_stay_removed(cluster, loses_entries=False)


@register_case(wrong_result=r"the number of salvaged files: [1-9]")
def check_removed_files_stay_removed_beside_lost_entries(cluster):
    expect_removed_files_stay_removed(cluster, loses_entries=True)
