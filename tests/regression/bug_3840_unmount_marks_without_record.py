"""An incremental backup adds the mark of writes that a node has lost at its unmount (Z2, N21).

The control kills the node instead, so that its peer closes the journal.
"""

import os
import signal

from bug_2615_snapshot_drops_the_mark import back_up, is_marked
from harness import expect_equal, register_case, write_file
from snapshot_commands import run_diskbound


@register_case("no-space", "fail")
def check_backup_adds_the_mark(cluster, variant):
    root, writer = cluster.start_nodes("node", "writer", lease_seconds=10)
    project = f"{root}/project"
    run_diskbound(cluster, "project", "create", project)
    write_file(f"{project}/file", b"first half,")
    client = cluster.start_client()
    descriptor = client.run_call(os.open, f"{writer}/project/file", os.O_WRONLY | os.O_APPEND)
    cluster.inject_fault("--initiator", "writer", "--kind", "write", f"--{variant}")
    client.run_call(os.write, descriptor, b"x" * 50_000)
    run_diskbound(cluster, "snapshot", "create", f"{project}@before")
    cluster.stop_node("writer", signal.SIGKILL if cluster.is_control else signal.SIGTERM)
    cluster.clear_faults()
    cluster.wait_for_takeover("writer")
    run_diskbound(cluster, "snapshot", "create", f"{project}@after")
    marks = [is_marked(f"{project}/.snapshots/{name}/file") for name in ("before", "after")]
    assert marks == [False, True], marks

    back_up(cluster, project, "before")
    back_up(cluster, project, "after", "-i", "@before")
    expect_equal(is_marked(f"{project}-copy/file"), True, "the mark in the copy")
