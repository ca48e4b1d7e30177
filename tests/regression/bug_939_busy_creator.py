"""A process that has created a file, and then gets little CPU time, must not delay peers."""

import os
import time

from harness import expect_equal, get_outcome, register_case, wait_until, write_file


def compute_on_last_cpu(path=None):
    if path:
        os.open(path, os.O_RDWR | os.O_CREAT)
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    while True:
        pass


@register_case()
def check_append_beside_busy_creator(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    for path in (None, None, f"{node}/file"):
        cluster.start_client().start_call(compute_on_last_cpu, path)
    wait_until(lambda: os.listdir(peer), "the file exists")
    time.sleep(1)
    expect_equal(get_outcome(write_file, f"{peer}/file", b"x", "ab"), "ok", "the append")
