"""Within 256 MiB of a quota, the writes into a sparse file must not each read the LUN.

The control has a larger quota.
"""

import os
import time

from harness import expect_true, register_case
from snapshot_commands import run_diskbound

WRITE_COUNT = 500
LATENCY_SECONDS = 0.02


@register_case()
def check_writes_are_buffered(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    run_diskbound(cluster, "project", "create", f"{root}/project")
    limit = "500M" if cluster.is_control else "250M"
    run_diskbound(cluster, "quota", "set", f"{root}/project", "--bytes", limit)
    descriptor = os.open(f"{root}/project/scene", os.O_WRONLY | os.O_CREAT)
    os.ftruncate(descriptor, WRITE_COUNT * 4096)
    cluster.inject_fault("--kind", "read", "--latency", f"{round(LATENCY_SECONDS * 1000)}ms")
    start_time = time.monotonic()
    for _ in range(WRITE_COUNT):
        os.write(descriptor, bytes(4096))
    duration = time.monotonic() - start_time
    print(f"{duration:.2f} s")
    expect_true(duration < WRITE_COUNT * LATENCY_SECONDS / 2, f"the writes took {duration:.1f} s")
