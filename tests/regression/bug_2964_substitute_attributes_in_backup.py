"""A backup of a snapshot has a directory's owner and mode, or `send` says otherwise (N10, Z3).

`fsck --repair` has replaced that directory's inode since the snapshot. The control omits the damage.
"""

import glob
import os

from harness import expect_equal, register_case, write_file
from lun_file import LunFile, get_inode_sector
from snapshot_commands import run_diskbound

OWNER_ID = 1000


@register_case()
def check_backup_has_the_attributes(cluster):
    lun = LunFile(cluster, size="256M")
    root = cluster.mount_node("node")
    project = f"{root}/project"
    run_diskbound(cluster, "project", "create", project)
    os.mkdir(f"{project}/tiles")
    write_file(f"{project}/tiles/file", b"data")
    os.chown(f"{project}/tiles", OWNER_ID, OWNER_ID)
    os.chmod(f"{project}/tiles", 0o755)
    run_diskbound(cluster, "snapshot", "create", f"{project}@first")
    sector = get_inode_sector(f"{project}/tiles")
    cluster.stop_nodes()
    lun.restart_server(cluster)
    if not cluster.is_control:
        lun.zero_sectors(sector)
    cluster.run_tool("fsck", "--repair", check=False)
    cluster.mount_node("node")

    arguments = "send", f"{project}@first", "--output", f"{cluster.directory}/full"
    if "tiles" in cluster.run_command(cluster.binary, *arguments).stderr:
        return
    run_diskbound(cluster, "receive", f"{root}/copy", *glob.glob(f"{cluster.directory}/*.tar"))
    status = os.stat(f"{root}/copy/tiles")
    expect_equal(
        (status.st_uid, oct(status.st_mode)),
        (OWNER_ID, "0o40755"),
        "the received directory's owner and mode",
    )
