"""The counters of 400 waiting calls use all of a node's 1,024 descriptors, so other calls fail.

The control gives the node 4,096 descriptors.
"""

import os
import signal
import time

from framework import CaseSkipped
from harness import BackgroundCall, expect_equal, register_case, set_user, write_file

CALL_COUNT = 400
GROUP_ID = 2000


def start_queries(path):
    for _ in range(CALL_COUNT):
        BackgroundCall(os.stat, path)
        time.sleep(0.01)


@register_case()
def check_group_applies_beside_waiting_calls(cluster):
    cluster.require_call_counters()
    [peer] = cluster.start_nodes("peer", lease_seconds=60)
    limit = 4096 if cluster.is_control else 1024
    node = cluster.mount_node("node", prefix=["prlimit", f"--nofile={limit}"])
    if "call counters" in cluster.read_log("node"):
        raise CaseSkipped("the node has no call counters")
    for name in ("scenes", "tiles"):
        os.mkdir(f"{node}/{name}")
        os.chown(f"{node}/{name}", 0, GROUP_ID)
        os.chmod(f"{node}/{name}", 0o775)
    member, waiter = cluster.start_client(), cluster.start_client()
    member.run_call(set_user, 1000, [GROUP_ID])
    descriptor = os.open(f"{peer}/scenes/scene", os.O_CREAT | os.O_WRONLY)
    os.stat(f"{node}/scenes/scene")
    os.write(descriptor, b"unsynced")
    cluster.signal_node("peer", signal.SIGSTOP)
    waiter.run_call(start_queries, f"{node}/scenes/scene")
    outcome = member.get_outcome(write_file, f"{node}/tiles/tile", b"data")
    cluster.signal_node("peer", signal.SIGCONT)
    expect_equal(outcome, "ok", "a group member's new file")
