"""A rename that waits for a peer must not admit a directory by its earlier size (Q1, Q3).

The control writes the data before the rename.
"""

import os
import signal
import time

from harness import BackgroundCall, expect_equal, register_case, write_file
from snapshot_commands import run_diskbound


@register_case()
def check_grown_directory_is_refused(cluster):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    for name in "scratch", "products":
        run_diskbound(cluster, "project", "create", f"{root}/{name}")
    run_diskbound(cluster, "quota", "set", f"{root}/products", "--bytes", "10M")
    os.makedirs(f"{root}/scratch/job/output")
    write_file(f"{root}/scratch/job/output/scene", bytes(12 << 20 if cluster.is_control else 0))
    cluster.start_process("sleep", "100", cwd=f"{peer}/scratch/job")
    time.sleep(0.5)

    cluster.signal_node("peer", signal.SIGSTOP)
    rename = BackgroundCall(os.rename, f"{root}/scratch/job", f"{root}/products/job")
    time.sleep(1.5)
    write_file(f"{root}/scratch/job/output/scene", bytes(12 << 20))
    assert not os.path.exists(f"{root}/products/job"), "the rename has not waited for the peer"
    cluster.signal_node("peer", signal.SIGCONT)
    expect_equal(rename.receive_outcome(), "EDQUOT", "the rename")
