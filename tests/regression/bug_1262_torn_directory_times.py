"""A stat beside a peer's utimensat must return the mtime and ctime of one state."""

import collections
import os
import time

from harness import expect_equal, register_case

DURATION_SECONDS = 5


def repeat_time_change(path):
    deadline = time.monotonic() + DURATION_SECONDS
    value = 0
    while time.monotonic() < deadline:
        value += 1
        os.utime(path, ns=(value, value))


@register_case()
def check_time_pairs(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    os.mkdir(f"{peer}/item")
    cluster.inject_fault("--jitter", "2ms")
    writer = cluster.start_client()
    writer.start_call(repeat_time_change, f"{peer}/item")
    mtimes_by_ctime = collections.defaultdict(set)
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        status = os.stat(f"{node}/item")
        mtimes_by_ctime[status.st_ctime_ns].add(status.st_mtime_ns)
    writer.receive_outcome()
    torn_count = sum(len(mtimes) > 1 for mtimes in mtimes_by_ctime.values())
    expect_equal(torn_count, 0, "the number of ctimes with two mtimes")
