"""A directory that is renamed out of a removed tree is charged to no project."""

import json
import os

from harness import expect_equal, register_case, wait_until, write_file
from snapshot_commands import run_diskbound

FILE_SIZE = 3 << 20


def get_usage(cluster, path):
    (report,) = json.loads(run_diskbound(cluster, "quota", "report", "--json", path))
    return report


@register_case()
def check_usage_includes_rescued_directory(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=120)
    os.makedirs(f"{root}/p/tree/job/output")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    run_diskbound(cluster, "quota", "set", f"{root}/p", "--bytes", "4M")
    write_file(f"{root}/p/tree/job/output/file", bytes(FILE_SIZE))
    job = os.open(f"{root}/p/tree/job", os.O_RDONLY)
    if not cluster.is_control:
        run_diskbound(cluster, "remove-tree", f"{root}/p/tree")
    wait_until(lambda: not get_usage(cluster, f"{root}/p")["is_counting"], "the recount has ended")
    # The nodes reach `job` only after a grace period of three heartbeats, here 18 s.
    os.rename("output", f"{root}/p/output", src_dir_fd=job)
    expect_equal(os.stat(f"{root}/p/output/file").st_size, FILE_SIZE, "the size")
    wait_until(lambda: not get_usage(cluster, f"{root}/p")["is_counting"], "no recount is running")
    expect_equal(get_usage(cluster, f"{root}/p")["used_bytes"], FILE_SIZE, "used_bytes")
