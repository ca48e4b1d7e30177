"""Snapshots and backups keep the mark of lost writes beside a node of release 0.4.0 (N3, Z2).

$OLD_BINARY is that release. The control mounts no node of it.
"""

import os
import signal

from bug_2615_snapshot_drops_the_mark import back_up, is_marked
from framework import CaseSkipped
from harness import expect_equal, register_case, write_file
from snapshot_commands import run_diskbound


def lose_writes(cluster):
    """The node "old" takes over the writer. Returns the project on a node that mounts later."""
    if "OLD_BINARY" not in os.environ:
        raise CaseSkipped("OLD_BINARY is unset")
    (writer,) = cluster.start_nodes("writer")
    binary = cluster.binary
    cluster.binary = binary if cluster.is_control else os.environ["OLD_BINARY"]
    cluster.mount_node("old")
    cluster.binary = binary
    run_diskbound(cluster, "project", "create", f"{writer}/project")
    write_file(f"{writer}/project/file", b"first half,")
    client = cluster.start_client()
    descriptor = client.run_call(os.open, f"{writer}/project/file", os.O_WRONLY | os.O_APPEND)
    # The fault only keeps the write unsynced on a slow machine.
    cluster.inject_fault("--initiator", "writer", "--kind", "write", "--no-space")
    client.run_call(os.write, descriptor, b"x" * 50_000)
    run_diskbound(cluster, "snapshot", "create", f"{cluster.directory}/old/project@before")
    cluster.stop_node("writer", signal.SIGKILL)
    cluster.wait_for_takeover("writer")
    project = f"{cluster.mount_node('node')}/project"
    run_diskbound(cluster, "snapshot", "create", f"{project}@after")
    assert is_marked(f"{project}/.snapshots/after/file")
    return project


@register_case(wrong_result=r"the mark in the copy: False")
def check_backup_adds_the_mark(cluster):
    project = lose_writes(cluster)
    back_up(cluster, project, "before")
    back_up(cluster, project, "after", "-i", "@before")
    expect_equal(is_marked(f"{project}-copy/file"), True, "the mark in the copy")


@register_case(wrong_result=r"the mark in the snapshot: False")
def check_snapshot_keeps_the_mark(cluster):
    lose_writes(cluster)
    os.truncate(f"{cluster.get_mount_point('old')}/project/file", 0)
    path = f"{cluster.mount_node('reader')}/project/.snapshots/after/file"
    expect_equal(is_marked(path), True, "the mark in the snapshot")
