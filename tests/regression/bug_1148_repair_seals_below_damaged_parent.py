"""`repair` of a directory whose entry cannot change, because a sector of the root has failed."""

import os

from bug_703_late_directory_time import DIRECTORY_STATE_INDEX
from harness import expect_equal, get_outcome, read_file, register_case, write_file
from lun_file import LunFile, get_inode_sector

ROOT_BUCKET_SECTOR = 18


@register_case("bucket", "mirror")
def check_files_stay_readable(cluster, variant):
    mirror_sector = LunFile(cluster).find_backup_area() + 1
    root = cluster.mount_node("node")
    directory = f"{root}/tiles"
    os.mkdir(f"{root}/lost+found", 0o700)
    os.mkdir(directory)
    write_file(f"{directory}/tile", b"data")
    for sector in (
        get_inode_sector(directory) + DIRECTORY_STATE_INDEX,
        ROOT_BUCKET_SECTOR if variant == "bucket" else mirror_sector,
    ):
        cluster.inject_fault("--fail", "--sectors", sector)
    result = cluster.run_command(cluster.binary, "repair", directory)
    expect_equal(result.returncode, 1, "the exit code of the repair")
    expect_equal(get_outcome(read_file, f"{directory}/tile"), b"data", "the file")
    cluster.clear_faults()
