"""A backup has a directory's times, or its send fails (Z1, Z3, N10).

The sector with the times is unreadable only during the full send. The control omits that fault.
"""

import glob
import os

from harness import expect_equal, register_case, write_file
from lun_file import get_inode_sector
from restores import STATE_INDEX
from snapshot_commands import run_diskbound

TIME_SECONDS = 1_700_000_000


@register_case()
def check_received_directory_has_its_time(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    project = f"{root}/project"
    run_diskbound(cluster, "project", "create", project)
    os.mkdir(f"{project}/tiles")
    write_file(f"{project}/tiles/file", b"data")
    os.utime(f"{project}/tiles", (TIME_SECONDS, TIME_SECONDS))
    run_diskbound(cluster, "snapshot", "create", f"{project}@first")
    sector = get_inode_sector(f"{project}/tiles") + STATE_INDEX
    cluster.stop_nodes()
    cluster.mount_node("node")
    if not cluster.is_control:
        cluster.inject_fault("--fail", "--sectors", sector)
    arguments = "send", f"{project}@first", "--output", f"{cluster.directory}/1-full"
    result = cluster.run_command(cluster.binary, *arguments)
    cluster.clear_faults()
    if result.returncode != 0:
        run_diskbound(cluster, *arguments)

    run_diskbound(cluster, "snapshot", "create", f"{project}@second")
    prefix = f"{cluster.directory}/2-incremental"
    run_diskbound(cluster, "send", "-i", "@first", f"{project}@second", "--output", prefix)
    archives = sorted(glob.glob(f"{cluster.directory}/*.tar"))
    run_diskbound(cluster, "receive", f"{root}/copy", *archives)
    seconds = int(os.stat(f"{root}/copy/tiles").st_mtime)
    expect_equal(seconds, TIME_SECONDS, "the received directory's mtime")
