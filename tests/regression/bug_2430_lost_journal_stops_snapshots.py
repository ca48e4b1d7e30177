"""After the loss of one journal, every cut was cancelled, and `snapshot create` timed out."""

import os
import signal

from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from lun_file import LunFile
from snapshot_commands import get_error, run_diskbound


def lose_journal(cluster):
    """Returns the project's path on the journal's node and on a peer, and the journal's sector."""
    lun = LunFile(cluster)
    node, peer = cluster.mount_node("node"), cluster.mount_node("peer")
    os.mkdir(f"{peer}/project")
    run_diskbound(cluster, "project", "create", f"{peer}/project")
    write_file(f"{peer}/project/file", b"before")
    os.mkdir(f"{peer}/outside")
    sector = lun.find_first_journal()
    cluster.inject_fault("--sectors", sector, "--fail")
    return f"{node}/project", f"{peer}/project", sector


@register_case()
def check_snapshot_succeeds_after_rejoin(cluster):
    project, peer_project, _ = lose_journal(cluster)
    expect_equal(get_outcome(os.mkdir, f"{project}/../outside/new"), "EIO", "the refused commit")
    wait_until(lambda: cluster.read_log("node").count("joined in slot") > 1, "the node has rejoined")

    result = cluster.run_command(cluster.binary, "snapshot", "create", f"{peer_project}@first")
    expect_equal((result.returncode, result.stderr), (0, ""), "the result of snapshot create")
    write_file(f"{project}/file", b"after")
    expect_equal(read_file(f"{peer_project}/.snapshots/first/file"), b"before", "the snapshot")


@register_case()
def check_unfenced_journal_is_named(cluster):
    _, peer_project, sector = lose_journal(cluster)
    cluster.stop_node("node", signal.SIGKILL)
    error = get_error(cluster, "snapshot", "create", f"{peer_project}@first")
    expect_true(f"sector {sector}" in error, f"the error {error!r} omits sector {sector}")
