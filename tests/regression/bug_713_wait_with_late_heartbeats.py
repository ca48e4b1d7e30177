"""A dead node's lock must end within a lease period, also while heartbeats are late."""

import fcntl
import os
import signal
import time

from harness import expect_true, register_case, write_file

# In the default layout: the slot table, and the backup of slot 0.
HEARTBEAT_SECTORS = ("256-511", "514")


@register_case(wrong_result=r"flock waited for [12]\d\.\d s")
def check_lock_of_dead_node(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    write_file(f"{peer}/lock", b"")
    fcntl.flock(os.open(f"{peer}/lock", os.O_RDONLY), fcntl.LOCK_EX)
    for sectors in HEARTBEAT_SECTORS:
        delay = f"{cluster.lease_seconds * 500}ms"
        cluster.inject_fault("--initiator", "node", "--kind", "caw", "--sectors", sectors, "--latency", delay)
    cluster.signal_node("peer", signal.SIGKILL)
    start_time = time.monotonic()
    fcntl.flock(os.open(f"{node}/lock", os.O_RDONLY), fcntl.LOCK_EX)
    seconds = time.monotonic() - start_time
    expect_true(seconds <= cluster.lease_seconds, f"flock waited for {seconds:.1f} s")
