"""A new project inherits no linked file of a deleted one, even if the deleting node crashes."""

import os
import signal

from harness import expect_equal, get_outcome, register_case, wait_until, write_file
from lun_file import get_inode_sector
from snapshot_commands import run_diskbound


@register_case(wrong_result=r"the write outside all projects: 'EDQUOT'")
def check_new_quota_omits_linked_file(cluster):
    root, deleter = cluster.start_nodes("node", "deleter")
    run_diskbound(cluster, "project", "create", f"{root}/old")
    write_file(f"{root}/old/file", b"data")
    os.link(f"{root}/old/file", f"{root}/old/link")
    sector = get_inode_sector(f"{root}/old/file")
    cluster.inject_fault("--initiator", "deleter", "--sectors", sector, "--stall")
    cluster.start_process(cluster.binary, "project", "delete", f"{deleter}/old")
    wait_until(
        lambda: "old" not in run_diskbound(cluster, "project", "list", root), "the project is deleted"
    )
    cluster.stop_node("deleter", signal.SIGKILL)
    cluster.clear_faults()
    cluster.wait_for_takeover("deleter")
    run_diskbound(cluster, "project", "create", f"{root}/new")
    run_diskbound(cluster, "quota", "set", f"{root}/new", "--bytes", "1M")
    outcome = get_outcome(write_file, f"{root}/old/file", bytes(4 << 20))
    expect_equal(outcome, "ok", "the write outside all projects")
