"""Q4, Q8, Q13: a project stays charged for a file with two other links after its own is deleted."""

import json
import os

from harness import expect_equal, get_outcome, register_case, wait_until, write_file
from snapshot_commands import run_diskbound

FILE_SIZE = 3 << 20


def read_settled_report(cluster, path):
    (report,) = json.loads(run_diskbound(cluster, "quota", "report", "--json", path))
    return not report["is_counting"] and report


@register_case()
def check_deletion_frees_quota(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.mkdir(f"{root}/p")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    run_diskbound(cluster, "quota", "set", f"{root}/p", "--bytes", "4M")
    write_file(f"{root}/source", bytes(FILE_SIZE))
    if not cluster.is_control:
        os.link(f"{root}/source", f"{root}/backup")
    os.link(f"{root}/source", f"{root}/p/input")
    os.unlink(f"{root}/p/input")
    report = wait_until(
        lambda: read_settled_report(cluster, f"{root}/p"), "no recount is running"
    )
    outcome = get_outcome(write_file, f"{root}/p/output", bytes(FILE_SIZE))
    expect_equal(
        (report["used_bytes"], outcome),
        (0, "ok"),
        "used_bytes of the empty project, and a write",
    )
