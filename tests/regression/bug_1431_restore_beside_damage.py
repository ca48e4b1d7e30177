"""A damaged subdirectory must not prevent the restore of a directory's other entries."""

import os

from harness import expect_equal, read_file, register_case, write_file
from lun_file import get_inode_sector
from restores import ROOT_BUCKET_INDEX, create_backup, create_directory, run_restore


@register_case("inode", "bucket")
def check_other_entries_are_restored(cluster, variant):
    root, _ = create_directory(cluster)
    os.mkdir(f"{root}/tiles/7/12")
    write_file(f"{root}/tiles/scene", b"old")
    create_backup(cluster, root)
    os.unlink(f"{root}/tiles/scene")
    sector = get_inode_sector(f"{root}/tiles/7") + (ROOT_BUCKET_INDEX if variant == "bucket" else 0)
    cluster.stop_nodes()
    if not cluster.is_control:
        cluster.inject_fault("--fail", "--sectors", sector)
    cluster.mount_node("node")
    expect_equal(run_restore(cluster, root).returncode, 0 if cluster.is_control else 1, "the exit code")
    expect_equal(sorted(os.listdir(f"{root}/tiles")), ["7", "scene"], "the entries")
    expect_equal(read_file(f"{root}/tiles/scene"), b"old", "the restored file")
