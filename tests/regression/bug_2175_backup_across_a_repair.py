"""An incremental backup across `fsck --repair` restores the newer snapshot, or its send fails.

The repair must not change the base, which the receiver has as it was. The control omits the damage.
"""

import glob
import os
import signal

from harness import expect_equal, expect_true, register_case, wait_until, write_file
from lun_file import LunFile, get_inode_sector
from restores import ROOT_BUCKET_INDEX, STATE_INDEX
from snapshot_commands import read_tree, run_diskbound


def find_sector(root, variant):
    if variant == "file_inode":
        return get_inode_sector(f"{root}/data/tiles/file")
    if variant == "old_bucket":
        return get_inode_sector(f"{root}/data/tiles") + ROOT_BUCKET_INDEX
    if variant == "new_bucket":
        return get_inode_sector(f"{root}/data/new") + ROOT_BUCKET_INDEX
    return get_inode_sector(f"{root}/data/tiles") + (STATE_INDEX if variant == "times" else 0)


def send_across_repair(cluster, variant):
    """Returns the mount point and the result of the incremental send."""
    lun = LunFile(cluster, size="256M")
    root = cluster.mount_node("node")
    os.makedirs(f"{root}/data/tiles")
    write_file(f"{root}/data/tiles/file", b"data")
    os.mkdir(f"{root}/lost+found", 0o700)
    run_diskbound(cluster, "snapshot", "create", f"{root}@first")
    run_diskbound(cluster, "send", f"{root}@first", "--output", f"{cluster.directory}/1-full")
    os.mkdir(f"{root}/data/new")
    write_file(f"{root}/data/new/file", b"salvaged")
    sector = find_sector(root, variant)
    cluster.stop_nodes()
    lun.restart_server(cluster)
    if not cluster.is_control:
        lun.zero_sectors(sector)
    cluster.run_tool("fsck", "--repair", check=False)
    cluster.mount_node("node")
    run_diskbound(cluster, "snapshot", "create", f"{root}@second")
    prefix = f"{cluster.directory}/2-incremental"
    arguments = "send", "-i", "@first", f"{root}@second", "--output", prefix
    return root, cluster.run_command(cluster.binary, *arguments)


@register_case("file_inode", "directory_inode", "times", "old_bucket", "new_bucket")
def check_restored_tree_equals_the_snapshot(cluster, variant):
    root, result = send_across_repair(cluster, variant)
    if variant == "old_bucket" and result.returncode == 1:
        # The base no longer says what the receiver has in that directory.
        expect_true("full backup" in result.stderr, f"no remedy in {result.stderr!r}")
        return
    expect_equal(result.returncode, 0, f"the exit code of send ({result.stderr})")
    archives = sorted(glob.glob(f"{cluster.directory}/*.tar"))
    run_diskbound(cluster, "receive", f"{root}/copy", *archives)
    expect_equal(read_tree(f"{root}/copy"), read_tree(f"{root}/.snapshots/second"), "the copy")


@register_case()
def check_interrupted_receive_resumes(cluster):
    root, result = send_across_repair(cluster, "file_inode")
    result.check_returncode()
    copy = f"{root}/copy"
    full, incremental = sorted(glob.glob(f"{cluster.directory}/*.tar"))
    run_diskbound(cluster, "receive", copy, full)
    # The receive then needs seconds after it has created its marker.
    cluster.inject_fault("--latency", "20ms")
    process_id = cluster.start_process(cluster.binary, "receive", copy, incremental)
    wait_until(lambda: glob.glob(f"{copy}/.snapshots/unfinished-*"), "the receive has begun")
    os.kill(process_id, signal.SIGKILL)
    cluster.wait_for_exit(process_id)
    cluster.clear_faults()
    result = cluster.run_command(cluster.binary, "receive", copy, incremental)
    expect_equal(result.returncode, 0, f"the exit code of the resumed receive ({result.stderr})")
    expect_equal(read_tree(copy), read_tree(f"{root}/.snapshots/second"), "the copy")
