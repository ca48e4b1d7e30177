"""Q1, Q12: a directory's rename into a project ignores the buffered writes of the files below it."""

import json
import os

from harness import expect_true, get_outcome, register_case
from snapshot_commands import run_diskbound

MAX_BYTES = 4_000_000
WRITE_SIZE = 1 << 20
WRITE_COUNT = 20


@register_case()
def check_quota_limits_moved_directory(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    for directory in ("p", "job"):
        os.mkdir(f"{root}/{directory}")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    run_diskbound(cluster, "quota", "set", f"{root}/p", "--bytes", MAX_BYTES)
    descriptor = os.open(f"{root}/job/output", os.O_WRONLY | os.O_CREAT)
    for _ in range(WRITE_COUNT):
        os.write(descriptor, bytes(WRITE_SIZE))
    if cluster.is_control:
        os.fsync(descriptor)
    get_outcome(os.rename, f"{root}/job", f"{root}/p/job")
    os.close(descriptor)
    (report,) = json.loads(
        run_diskbound(cluster, "quota", "report", "--json", f"{root}/p")
    )
    expect_true(
        report["used_bytes"] <= MAX_BYTES + WRITE_SIZE,
        f"used_bytes is {report['used_bytes']}, and max_bytes {MAX_BYTES}",
    )
