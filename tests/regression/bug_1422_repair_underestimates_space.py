"""A repair that passes its check for space must not run out of space on an idle volume."""

import os
import time

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from lun_file import get_inode_sector


@register_case()
def check_files_stay_readable(cluster):
    (root,) = cluster.start_nodes(
        "node", size="64M", mkfs_arguments=("--slots", 4), lease_seconds=20
    )
    os.mkdir(f"{root}/tiles")
    paths = [f"{root}/tiles/{index}.png" for index in range(2000)]
    for path in paths:
        write_file(path, b"")
    spare_paths = [f"{root}/spare-{index}" for index in range(40)]
    for path in spare_paths:
        write_file(path, bytes(200_000))
    if not cluster.is_control:
        cluster.run_command("dd", "if=/dev/zero", f"of={root}/filler", "bs=64k")
    cluster.inject_fault("--fail", "--sectors", get_inode_sector(f"{root}/tiles") + 1)
    for spare_path in spare_paths:
        os.unlink(spare_path)
        time.sleep(0.5)
        block_count = os.statvfs(root).f_bavail
        result = cluster.run_command(cluster.binary, "repair", f"{root}/tiles")
        failure_count = sum(get_outcome(read_file, path) != b"" for path in paths)
        expect_equal(failure_count, 0, f"unreadable files with {block_count} available blocks")
        if result.returncode == 0:
            break
    expect_equal(result.returncode, 0, "the exit code of the last repair")
