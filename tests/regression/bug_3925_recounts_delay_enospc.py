"""Recounts whose snapshots retain nothing must not delay a user's ENOSPC (S8).

The control has no recounts.
"""

import os
import threading
import time

from bug_3643_count_fills_users_space import USER_ID, write_as_user
from harness import BackgroundCall, expect_true, register_case
from snapshot_commands import run_diskbound

PROJECT_COUNT = 8


@register_case(wrong_result="the slowest ENOSPC took", is_intermittent=True)
def check_enospc_is_prompt(cluster):
    counter, writer = cluster.start_nodes("counter", "writer", size="1300M", lease_seconds=20)
    for index in range(PROJECT_COUNT):
        run_diskbound(cluster, "project", "create", f"{counter}/{index}")
    os.chown(writer, USER_ID, USER_ID)
    assert write_as_user(cluster, f"{writer}/filler", 2000) == "No space left on device"
    cluster.inject_fault("--latency", "2ms")
    is_finished = threading.Event()

    def repeat_recounts():
        while not is_finished.is_set() and not cluster.is_control:
            for index in range(PROJECT_COUNT):
                run_diskbound(cluster, "project", "recount", f"{counter}/{index}")

    recounts = BackgroundCall(repeat_recounts)
    durations = []
    while sum(durations) < 20:
        start_time = time.monotonic()
        command = "fallocate", "-o", "2G", "-l", "20M", f"{writer}/filler"
        result = cluster.run_command(*command, user=USER_ID, group=USER_ID)
        durations.append(round(time.monotonic() - start_time, 1))
        assert "No space left" in result.stderr
    is_finished.set()
    assert recounts.receive_outcome() == "ok"
    print(durations)
    expect_true(max(durations) < 2, f"the slowest ENOSPC took {max(durations)} s")
