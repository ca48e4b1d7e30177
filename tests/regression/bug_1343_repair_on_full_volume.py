"""A repair that runs out of space must not make readable files unreadable."""

import os
import time

from harness import (
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from lun_file import get_inode_sector


@register_case()
def check_files_stay_readable(cluster):
    (root,) = cluster.start_nodes(
        "node", size="64M", mkfs_arguments=("--slots", 4), lease_seconds=20
    )
    os.mkdir(f"{root}/tiles")
    paths = [f"{root}/tiles/{index:0100}" for index in range(1500)]
    for path in paths:
        write_file(path, b"")
    write_file(f"{root}/small", bytes(200_000))
    if not cluster.is_control:
        cluster.run_command("dd", "if=/dev/urandom", f"of={root}/filler", "bs=64k")
    os.unlink(f"{root}/small")
    time.sleep(2)
    cluster.inject_fault("--fail", "--sectors", get_inode_sector(f"{root}/tiles") + 1)
    assert all(read_file(path) == b"" for path in paths)
    result = cluster.run_command(cluster.binary, "repair", f"{root}/tiles")
    failure_count = sum(get_outcome(read_file, path) != b"" for path in paths)
    expect_equal(failure_count, 0, f"unreadable files after {result.stderr[-24:]!r}")
    if not cluster.is_control:
        os.unlink(f"{root}/filler")
    wait_until(
        lambda: cluster.run_command(cluster.binary, "repair", f"{root}/tiles").returncode == 0,
        "a repair with free space",
    )
    expect_equal(len(os.listdir(f"{root}/tiles")), len(paths), "the entry count")
