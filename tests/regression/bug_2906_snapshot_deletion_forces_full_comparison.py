"""Nodes that free a deleted snapshot together make the next `snapshot diff` compare all files."""

import os
import time

from harness import BackgroundCall, expect_equal, register_case
from snapshot_commands import run_diskbound

NODE_COUNT = 6
FILE_COUNT = 1500
ROUND_COUNT = 3


@register_case()
def check_diff_uses_change_hints(cluster):
    names = [f"node{index}" for index in range(1 if cluster.is_control else NODE_COUNT)]
    mounts = cluster.start_nodes(*names, lease_seconds=4)
    root = mounts[0]
    for project in ("backed_up", "other"):
        os.mkdir(f"{root}/{project}")
        run_diskbound(cluster, "project", "create", f"{root}/{project}")
    paths = [f"{root}/other/{index}" for index in range(FILE_COUNT)]
    for path in paths:
        os.mknod(path)
    run_diskbound(cluster, "snapshot", "create", f"{root}/backed_up@base")
    for index in range(ROUND_COUNT):
        run_diskbound(cluster, "snapshot", "create", f"{root}/other@{index}")
        for path in paths:
            os.utime(path)
        # The copies reach the snapshot's retention lists after a grace period.
        time.sleep(2)
        # The jitter only widens the race.
        cluster.inject_fault("--kind", "read", "--jitter", "40ms", "--duration", "3s")
        run_diskbound(cluster, "snapshot", "delete", f"{root}/other@{index}")
        run_diskbound(cluster, "snapshot", "create", f"{root}/backed_up@during{index}")
        # A node notices the deletion at its first change after that cut.
        calls = [BackgroundCall(os.utime, f"{mount}/other/0") for mount in mounts]
        assert {call.receive_outcome() for call in calls} == {"ok"}
        time.sleep(3)
        run_diskbound(cluster, "snapshot", "create", f"{root}/backed_up@{index}")
        result = cluster.run_command(
            cluster.binary, "snapshot", "diff", f"{root}/backed_up@base", f"@{index}"
        )
        expect_equal(result.stderr, "", "the standard error of snapshot diff")
