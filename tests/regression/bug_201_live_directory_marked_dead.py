"""A rename must not make the kernel mark a target as removed that a peer has only moved away."""

import os
import time

from harness import BackgroundCall, expect_equal, get_outcome, register_case, write_file


@register_case()
def check_moved_target_keeps_its_entries(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    cluster.inject_fault("--initiator", "node", "--kind", "read", "--latency", "20ms")
    for index in range(16):
        names = staging, current, archive = [f"{name}-{index}" for name in ("new", "now", "old")]
        for name in names[:2]:
            os.mkdir(f"{peer}/{name}")
        write_file(f"{peer}/{current}/file", b"")
        os.open(f"{node}/{current}/file", os.O_RDONLY)
        call = BackgroundCall(os.rename, f"{node}/{staging}", f"{node}/{current}")
        time.sleep(0.015 * index)
        os.rename(f"{peer}/{current}", f"{peer}/{archive}")
        assert call.receive_outcome() in ("ok", "ENOTEMPTY")
        expect_equal(get_outcome(os.listdir, f"{node}/{archive}"), ["file"], f"listing {index}")
