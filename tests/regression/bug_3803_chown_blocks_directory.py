"""A chown of a directory that a failed peer has open must not block the changes in that directory.

The control case omits the chown.
"""

import os
import signal
import time

from harness import BackgroundCall, expect_equal, register_case


@register_case(wrong_result="the mkdir after 8 s: 'BLOCKED'", is_intermittent=True)
def check_mkdir_beside_chown(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    os.mkdir(f"{node}/directory")
    cluster.start_client().run_call(os.open, f"{peer}/directory", os.O_RDONLY | os.O_DIRECTORY)
    cluster.signal_node("peer", signal.SIGSTOP)
    calls = [] if cluster.is_control else [BackgroundCall(os.chown, f"{node}/directory", 7, 7)]
    time.sleep(1)
    calls.append(BackgroundCall(os.mkdir, f"{node}/directory/child"))
    outcome = calls[-1].receive_outcome(timeout=8)
    cluster.signal_node("peer", signal.SIGCONT)
    for call in calls:
        call.join()
    expect_equal(outcome, "ok", "the mkdir after 8 s")
