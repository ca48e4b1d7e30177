"""A subdirectory whose inode is unreadable while `repair` rebuilds its parent."""

import os

from harness import expect_equal, read_file, register_case, write_file
from lun_file import get_inode_sector


def repair_listed_paths(cluster, root):
    paths = [problem["path"] for problem in cluster.get_json("scrub")["problems"]]
    for path in paths:
        cluster.run_command(cluster.binary, "repair", root + path).check_returncode()
    return paths


@register_case()
def check_scrub_lists_the_subdirectory(cluster):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    os.makedirs(f"{root}/tiles/7")
    os.mkdir(f"{root}/product")
    write_file(f"{root}/tiles/index", b"index")
    for sector in [get_inode_sector(f"{root}/{path}") for path in ("tiles", "tiles/7")]:
        cluster.inject_fault("--fail", "--sectors", sector)
    assert repair_listed_paths(cluster, root) == ["/tiles"]
    cluster.clear_faults()
    (name,) = os.listdir(f"{root}/lost+found")
    cluster.run_command(cluster.binary, "repair", f"{root}/lost+found/{name}").check_returncode()
    os.rmdir(f"{root}/lost+found/{name}")

    expect_equal(repair_listed_paths(cluster, root), ["/tiles/7"], "the listed paths")
    expect_equal(read_file(f"{peer}/tiles/7/../index"), b"index", "the parent's file")
    os.rename(f"{peer}/product", f"{peer}/tiles/7/product")
    cluster.stop_nodes()
    expect_equal(cluster.run_tool("fsck", check=False).returncode, 0, "the exit code of fsck")
