"""A takeover after ftruncate and close reports no lost writes."""

import os
import signal

from case_cluster import list_descendants, signal_processes
from harness import expect_equal, get_outcome, register_case
from lock_calls import revoke_locks
from system_calls import PAGE_SIZE


@register_case()
def check_truncated_file_stays_usable(cluster):
    node, _ = cluster.start_nodes("node", "peer")
    descriptor = os.open(f"{node}/file", os.O_RDWR | os.O_CREAT)
    # The helper process then cannot report that ftruncate has released the inode lock.
    signal_processes(list_descendants(cluster.node_process_ids["node"]), signal.SIGSTOP)
    os.ftruncate(descriptor, PAGE_SIZE)
    os.close(os.dup(descriptor))
    revoke_locks(cluster, "node")
    expect_equal(get_outcome(os.pread, descriptor, 1, 0), b"\0", "pread")
    expect_equal(get_outcome(os.rename, f"{node}/file", f"{node}/published"), "ok", "rename")
