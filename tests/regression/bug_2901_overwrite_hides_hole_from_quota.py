"""A write into a hole skips the quota if the file has as many buffered overwrites as holes."""

import os

from harness import expect_true, get_outcome, register_case
from snapshot_commands import run_diskbound

MAX_BYTES = 4_000_000
PAGE_SIZE = 256 << 10
PAGE_COUNT = 80


@register_case()
def check_quota_limits_writes_into_holes(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.mkdir(f"{root}/p")
    run_diskbound(cluster, "project", "create", f"{root}/p")
    run_diskbound(cluster, "quota", "set", f"{root}/p", "--bytes", MAX_BYTES)
    page = b"x" * PAGE_SIZE
    descriptor = os.open(f"{root}/p/database", os.O_CREAT | os.O_RDWR)
    os.pwrite(descriptor, page, 0)
    for index in range(1, PAGE_COUNT):
        os.ftruncate(descriptor, (index + 1) * PAGE_SIZE)
        if not cluster.is_control:
            os.pwrite(descriptor, page, 0)
        if get_outcome(os.pwrite, descriptor, page, index * PAGE_SIZE) == "EDQUOT":
            break
    os.fsync(descriptor)
    byte_count = os.fstat(descriptor).st_blocks * 512
    expect_true(
        byte_count <= MAX_BYTES + PAGE_SIZE,
        f"the file has {byte_count} bytes of data, and max_bytes is {MAX_BYTES}",
    )
