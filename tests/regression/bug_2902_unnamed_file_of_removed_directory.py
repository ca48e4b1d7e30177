"""An O_TMPFILE file has no quota once its directory has been removed."""

import os

from harness import expect_true, get_outcome, register_case
from snapshot_commands import run_diskbound

MAX_BYTES = 4_000_000
WRITE_SIZE = 1 << 20


@register_case()
def check_quota_limits_unnamed_file(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.makedirs(f"{root}/p/scratch")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    run_diskbound(cluster, "quota", "set", f"{root}/p", "--bytes", MAX_BYTES)
    descriptor = os.open(f"{root}/p/scratch", os.O_TMPFILE | os.O_RDWR)
    if not cluster.is_control:
        os.rmdir(f"{root}/p/scratch")
    for _ in range(20):
        get_outcome(os.write, descriptor, bytes(WRITE_SIZE))
    size = os.fstat(descriptor).st_size
    expect_true(
        size <= MAX_BYTES + WRITE_SIZE,
        f"the unnamed file has {size} bytes, and max_bytes is {MAX_BYTES}",
    )
