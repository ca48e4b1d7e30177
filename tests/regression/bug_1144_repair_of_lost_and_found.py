"""`repair` of lost+found itself, after the sector with its times has failed."""

import os

from bug_703_late_directory_time import DIRECTORY_STATE_INDEX
from harness import expect_equal, read_file, register_case, write_file
from lun_file import get_inode_sector


@register_case()
def check_salvaged_files_stay_readable(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    directory = f"{root}/lost+found"
    os.mkdir(directory, 0o700)
    expected = {f"{index}-tile.png": b"%d" % index for index in range(50)}
    for name, contents in expected.items():
        write_file(f"{directory}/{name}", contents)
    cluster.inject_fault("--fail", "--sectors", get_inode_sector(directory) + DIRECTORY_STATE_INDEX)
    result = cluster.run_command(cluster.binary, "repair", directory)
    expect_equal((result.returncode, result.stderr), (0, ""), "the result of the repair")
    actual = {name: read_file(f"{directory}/{name}") for name in os.listdir(directory)}
    expect_equal(actual, expected, "the files")
