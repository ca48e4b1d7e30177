"""With 256 projects, `project create` fails until the snapshots of a deleted one are erased."""

import os

from harness import expect_true, register_case
from snapshot_commands import get_error, run_diskbound

# The project of the volume's root directory has the remaining id.
PROJECT_COUNT = 255


@register_case()
def check_deleted_project_can_be_replaced(cluster):
    (mount,) = cluster.start_nodes(
        "node", lease_seconds=20, mkfs_arguments=("--slots", 16)
    )
    for index in range(PROJECT_COUNT):
        os.mkdir(f"{mount}/{index}")
        run_diskbound(cluster, "project", "create", f"{mount}/{index}")
    os.mkdir(f"{mount}/new")
    error = get_error(cluster, "project", "create", f"{mount}/new")
    expect_true("which is the limit" in error, f"the error names the limit: {error!r}")
    run_diskbound(cluster, "snapshot", "create", f"{mount}/0@last")
    run_diskbound(cluster, "snapshot", "delete", f"{mount}/0@last")
    run_diskbound(cluster, "project", "delete", f"{mount}/0")
    run_diskbound(cluster, "project", "create", f"{mount}/new")
