"""Beside a lost lock, the cost of a store does not depend on unrelated processes' descriptors."""

import os
import re

from framework import CaseSkipped
from harness import expect_equal, expect_true, read_file, register_case
from lock_calls import open_locked_file, revoke_locks
from mapped_stores import map_new_file, store_and_sync

# Few enough for the default RLIMIT_NOFILE, and for the scans of concurrent cases.
DESCRIPTOR_COUNT = 900


def open_unrelated_descriptors():
    return [os.open(os.devnull, os.O_RDONLY) for _ in range(DESCRIPTOR_COUNT)]


def count_read_calls(process_id):
    return int(re.search(rb"syscr: (\d+)", read_file(f"/proc/{process_id}/io"))[1])


@register_case(wrong_result=r"the node made \d+ read calls for one store")
def check_store_beside_unrelated_descriptors(cluster):
    if not os.path.exists("/proc/self/io"):
        raise CaseSkipped("the kernel lacks CONFIG_TASK_IO_ACCOUNTING")
    root, _ = cluster.start_nodes("node", "peer")
    holder, writer, unrelated = (cluster.start_client() for _ in range(3))
    unrelated.run_call(open_unrelated_descriptors)
    if not cluster.is_control:
        holder.run_call(open_locked_file, f"{root}/lock")
    revoke_locks(cluster, "node")
    mapping = writer.run_call(map_new_file, f"{root}/data")
    initial_count = count_read_calls(cluster.node_process_ids["node"])
    expect_equal(writer.get_outcome(store_and_sync, mapping, b"x"), "ok", "the store and msync")
    read_count = count_read_calls(cluster.node_process_ids["node"]) - initial_count
    expect_true(
        read_count < DESCRIPTOR_COUNT, f"the node made {read_count} read calls for one store"
    )
