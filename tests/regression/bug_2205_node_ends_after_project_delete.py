"""Linked files leave the quota of their project, even if the node that takes them out crashes."""

import os
import signal

from harness import expect_equal, get_outcome, register_case, wait_until, write_file
from lun_file import get_inode_sector
from snapshot_commands import run_diskbound


@register_case()
def check_new_quota_omits_linked_file(cluster):
    root, deleter = cluster.start_nodes("node", "deleter", lease_seconds=10)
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


@register_case(wrong_result=r"the write outside all projects: 'EDQUOT'")
def check_quota_omits_linked_file_of_moved_directory(cluster):
    root, mover = cluster.start_nodes("node", "mover", lease_seconds=10)
    run_diskbound(cluster, "project", "create", f"{root}/project")
    run_diskbound(cluster, "quota", "set", f"{root}/project", "--bytes", "1M")
    os.mkdir(f"{root}/project/directory")
    write_file(f"{root}/project/directory/file", b"data")
    os.link(f"{root}/project/directory/file", f"{root}/project/directory/link")
    sector = get_inode_sector(f"{root}/project/directory/file")
    cluster.inject_fault("--initiator", "mover", "--kind", "caw", "--sectors", sector, "--stall")
    os.rename(f"{mover}/project/directory", f"{mover}/directory")
    cluster.stop_node("mover", signal.SIGKILL)
    cluster.wait_for_takeover("mover")
    cluster.clear_faults()
    outcome = get_outcome(write_file, f"{root}/directory/file", bytes(4 << 20))
    expect_equal(outcome, "ok", "the write outside all projects")
