"""A node that stops writes its mapped stores back, or marks their files."""

import itertools
import os
import signal

from case_cluster import detach_mount, list_descendants
from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    wait_until,
)
from mapped_stores import map_new_file
from system_calls import MIB


def store_counters(mappings):
    for value in itertools.count(1):
        for mapping in mappings:
            mapping.store_bytes(0, value.to_bytes(8, "little"))


def read_counter(path):
    return int.from_bytes(read_file(path)[:8], "little")


@register_case()
def check_sigterm_keeps_completed_stores(cluster):
    writer, peer = cluster.start_nodes("writer", "peer", lease_seconds=20)
    client = cluster.start_client()
    progress_path = f"{cluster.directory}/progress"
    paths = [*(f"{writer}/{index}" for index in range(4)), progress_path]
    mappings = [client.run_call(map_new_file, path) for path in paths]
    # Their writeback gives the client time to store again.
    for index in range(8):
        idle_mapping = client.run_call(map_new_file, f"{writer}/idle{index}", MIB)
        client.run_call(idle_mapping.store_bytes, 0, b"x" * MIB)
    client.start_call(store_counters, mappings)
    wait_until(lambda: read_counter(progress_path), "the client stores")
    expect_equal(cluster.stop_node("writer"), 0, "the node's exit code")
    expect_equal(client.receive_outcome(), "SIGBUS", "the end of the client")
    completed_value = read_counter(progress_path)
    values = [read_counter(f"{peer}/{index}") for index in range(4)]
    expect_true(min(values) >= completed_value, f"counters {values} after {completed_value} rounds")
    expect_equal(get_outcome(os.rename, f"{peer}/0", f"{peer}/published"), "ok", "rename")


@register_case("forced_unmount", "killed_helper")
def check_stop_without_writeback_marks_file(cluster, variant):
    writer, peer = cluster.start_nodes("writer", "peer", lease_seconds=20)
    client = cluster.start_client()
    mapping = client.run_call(map_new_file, f"{writer}/scene.tmp")
    client.run_call(mapping.store_bytes, 0, b"stored")
    node_process_id = cluster.node_process_ids["writer"]
    if variant == "forced_unmount":
        detach_mount(writer)
    else:
        os.kill(list_descendants(node_process_id)[0], signal.SIGKILL)
    cluster.wait_for_exit(node_process_id)
    if not read_file(f"{peer}/scene.tmp").startswith(b"stored"):
        expect_equal(get_outcome(os.rename, f"{peer}/scene.tmp", f"{peer}/scene"), "EIO", "rename")
