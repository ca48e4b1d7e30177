"""stat must not wait for a low-priority process that has returned from unlink."""

import os
import time

from harness import expect_true, register_case, write_file

UNLINKER = """
import os, sys
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
os.unlink(sys.argv[1])
print("unlinked", flush=True)
while True: pass
"""
LEASE_SECONDS = 4


@register_case()
def check_stat_ends_within_lease_period(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=LEASE_SECONDS)
    write_file(f"{node}/file", b"data")
    os.link(f"{node}/file", f"{node}/temporary")
    prefix = ["taskset", "-c", max(os.sched_getaffinity(0))]
    cluster.start_process(*prefix, "timeout", "10", "sh", "-c", "while :; do :; done")
    cluster.start_service(
        "unlinker", "unlinked", *prefix, "python3", "-c", UNLINKER, f"{node}/temporary"
    )
    start_time = time.monotonic()
    assert os.stat(f"{node}/file").st_nlink == 1
    duration = time.monotonic() - start_time
    expect_true(duration < LEASE_SECONDS, f"stat took {duration:.1f} s")
