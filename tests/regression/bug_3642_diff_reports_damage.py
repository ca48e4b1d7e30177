"""`snapshot diff` and `send -i` report damage for a freed directory of another project."""

import os
import re
import time

from harness import expect_equal, register_case
from snapshot_commands import run_diskbound


def move_directory_twice(cluster, mount):
    """The copy of `input` belongs to all projects, and only `scratch` retains its parent."""
    run_diskbound(cluster, "snapshot", "create", f"{mount}/staging@old")
    os.rename(f"{mount}/staging/input", f"{mount}/scratch/job/input")
    run_diskbound(cluster, "snapshot", "create", f"{mount}/scratch@old")
    run_diskbound(cluster, "snapshot", "create", f"{mount}/products@old")
    os.rename(f"{mount}/scratch/job/input", f"{mount}/products/input")
    os.rmdir(f"{mount}/scratch/job")
    if not cluster.is_control:
        run_diskbound(cluster, "snapshot", "delete", f"{mount}/scratch@old")


def remove_project(cluster, mount):
    """The inode of a project's root belongs to all projects, and its parent does not."""
    run_diskbound(cluster, "project", "create", f"{mount}/scratch/job/project")
    run_diskbound(cluster, "snapshot", "create", f"{mount}/products@old")
    run_diskbound(cluster, "project", "delete", f"{mount}/scratch/job/project")
    os.rmdir(f"{mount}/scratch/job/project")
    if not cluster.is_control:
        os.rmdir(f"{mount}/scratch/job")


TRIGGERS = {"move": move_directory_twice, "project": remove_project}


@register_case(*TRIGGERS)
def check_healthy_volume_has_no_damage(cluster, variant):
    (mount,) = cluster.start_nodes("node")
    for name in ("staging", "scratch", "products"):
        run_diskbound(cluster, "project", "create", f"{mount}/{name}")
    os.mkdir(f"{mount}/staging/input")
    os.mkdir(f"{mount}/scratch/job")
    TRIGGERS[variant](cluster, mount)
    # The reclaimer replaces the removed directory's inode by a tombstone. The case passes
    # without the fix if that takes longer.
    time.sleep(6)
    run_diskbound(cluster, "snapshot", "create", f"{mount}/products@new")
    result = cluster.run_command(
        cluster.binary, "snapshot", "diff", f"{mount}/products@old", "@new"
    )
    expect_equal(result.returncode, 0, "the exit code")
    expect_equal(
        re.findall(r"damage at.*", cluster.read_log("node")), [], "the node's errors"
    )
    expect_equal(re.findall(r"damage at.*", result.stderr), [], "the notices")
