"""A crash soon after a stall must not mark files that the node has only had open with O_RDWR.

The control case omits the stall.
"""

import os
import signal
import time

from harness import expect_equal, get_outcome, register_case, write_file

FILE_COUNT = 300


@register_case()
def check_unwritten_files_stay_unmarked(cluster):
    node, peer = cluster.start_nodes("node", "peer")
    for index in range(FILE_COUNT):
        write_file(f"{peer}/{index}", b"synced")
    for index in range(FILE_COUNT):
        os.open(f"{node}/{index}", os.O_RDWR)
    if not cluster.is_control:
        cluster.pause_until_takeover("node")
        # Lengthens the restoration of the sizes.
        cluster.inject_fault("--initiator", "node", "--latency", "20ms")
        cluster.resume_until_rejoin("node")
    time.sleep(0.5)
    cluster.stop_node("node", signal.SIGKILL)
    cluster.wait_for_takeover("node")
    outcomes = [
        get_outcome(os.rename, f"{peer}/{index}", f"{peer}/{index}.old")
        for index in range(FILE_COUNT)
    ]
    expect_equal(set(outcomes) - {"ok"}, set(), "the errors of rename")
