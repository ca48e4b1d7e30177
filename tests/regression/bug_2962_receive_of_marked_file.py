"""`receive` accepts a series that moves or links a file with the mark of lost writes (Z2, Z3).

The source refuses to rename or link that file, but a `repair` of its directory moves it, and
another of its links can enter the project with a directory. The control syncs before the crash.
"""

import glob
import os
import signal

from harness import expect_equal, get_outcome, register_case, write_file
from lun_file import get_inode_sector
from restores import STATE_INDEX
from snapshot_commands import read_tree, run_diskbound

MARK_NAME = "user.diskbound.lost_writes"


@register_case("repair", "link")
def check_series_is_received(cluster, variant):
    root, writer_root = cluster.start_nodes("node", "writer")
    project = f"{root}/project"
    run_diskbound(cluster, "project", "create", project)
    os.mkdir(f"{project}/tiles")
    os.mkdir(f"{root}/views")
    write_file(f"{project}/tiles/file", b"synced")
    if variant == "link":
        os.link(f"{project}/tiles/file", f"{root}/views/link")
    writer = cluster.start_client()
    descriptor = writer.run_call(os.open, f"{writer_root}/project/tiles/file", os.O_WRONLY)
    writer.run_call(os.write, descriptor, b"unsynced")
    if cluster.is_control:
        writer.run_call(os.close, descriptor)
    cluster.stop_node("writer", signal.SIGKILL)
    cluster.wait_for_takeover("writer")
    mark = get_outcome(os.getxattr, f"{project}/tiles/file", MARK_NAME)
    assert (mark == "ENODATA") == cluster.is_control, mark
    run_diskbound(cluster, "snapshot", "create", f"{project}@first")
    run_diskbound(cluster, "send", f"{project}@first", "--output", f"{cluster.directory}/1-full")

    if variant == "link":
        os.rename(f"{root}/views", f"{project}/views")
    else:
        sector = get_inode_sector(f"{project}/tiles") + STATE_INDEX
        cluster.inject_fault("--fail", "--sectors", sector)
        run_diskbound(cluster, "repair", f"{project}/tiles")
        cluster.clear_faults()
    run_diskbound(cluster, "snapshot", "create", f"{project}@second")
    prefix = f"{cluster.directory}/2-incremental"
    run_diskbound(cluster, "send", "-i", "@first", f"{project}@second", "--output", prefix)

    archives = sorted(glob.glob(f"{cluster.directory}/*.tar"))
    result = cluster.run_command(cluster.binary, "receive", f"{root}/copy", *archives)
    error = result.stderr if result.returncode != 0 else ""
    expect_equal((result.returncode, error), (0, ""), "the result of receive")
    expect_equal(read_tree(f"{root}/copy"), read_tree(f"{project}/.snapshots/second"), "the copy")
    received_mark = get_outcome(os.getxattr, f"{root}/copy/tiles/file", MARK_NAME)
    expect_equal(received_mark, mark, "the received file's mark")
