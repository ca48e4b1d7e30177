"""`repair` of a directory whose entry cannot change, because a sector of the root has failed."""

import os

from bug_703_late_directory_time import DIRECTORY_STATE_INDEX
from harness import expect_equal, get_outcome, read_file, register_case, write_file
from lun_file import get_inode_sector

ROOT_SECTORS = {"bucket": 18, "mirror": 106}


@register_case(*ROOT_SECTORS)
def check_files_stay_readable(cluster, variant):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    directory = f"{root}/tiles"
    os.mkdir(f"{root}/lost+found", 0o700)
    os.mkdir(directory)
    write_file(f"{directory}/tile", b"data")
    for sector in (
        get_inode_sector(directory) + DIRECTORY_STATE_INDEX,
        ROOT_SECTORS[variant],
    ):
        cluster.inject_fault("--fail", "--sectors", sector)
    result = cluster.run_command(cluster.binary, "repair", directory)
    expect_equal(result.returncode, 1, "the exit code of the repair")
    expect_equal(get_outcome(read_file, f"{directory}/tile"), b"data", "the file")
    cluster.clear_faults()
