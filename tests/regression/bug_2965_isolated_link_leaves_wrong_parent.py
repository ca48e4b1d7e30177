"""The manual's repair of one link of a file leaves a consistent volume.

The inode is unreadable while that link moves to lost+found. The control also repairs the other link.
"""

import glob
import os

from harness import expect_equal, register_case, write_file
from lun_file import get_inode_sector
from snapshot_commands import run_diskbound


@register_case()
def check_remaining_link_has_its_parent(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.mkdir(f"{root}/tiles")
    write_file(f"{root}/tiles/file", b"data")
    os.link(f"{root}/tiles/file", f"{root}/tiles/link")
    sector = get_inode_sector(f"{root}/tiles/file")
    cluster.stop_nodes()
    cluster.mount_node("node")
    cluster.inject_fault("--fail", "--sectors", sector)
    run_diskbound(cluster, "repair", f"{root}/tiles/file")
    cluster.clear_faults()
    # Step 4 of "A sector fails" in docs/manual/operations.md.
    (isolated_path,) = glob.glob(f"{root}/lost+found/damaged-*")
    run_diskbound(cluster, "repair", isolated_path)
    os.unlink(isolated_path)
    if cluster.is_control:
        run_diskbound(cluster, "repair", f"{root}/tiles/link")

    cluster.stop_nodes()
    result = cluster.run_tool("fsck", check=False)
    problems = result.stdout if result.returncode != 0 else ""
    expect_equal((result.returncode, problems), (0, ""), "the result of fsck")
