"""scrub listed lost writes for a live node whose slot sector showed no heartbeat."""

import os
import threading

from harness import BackgroundCall, expect_equal, register_case
from lun_file import SLOT_TABLE_SECTOR


def open_written_file(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=8)
    descriptor = os.open(f"{root}/log", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"x")
    return descriptor


@register_case()
def check_heartbeats_in_backup(cluster):
    descriptor = open_written_file(cluster)
    stop_event = threading.Event()

    def write_records():
        while not stop_event.wait(0.01):
            os.write(descriptor, b"x")

    writer = BackgroundCall(write_records)
    sector = SLOT_TABLE_SECTOR + cluster.get_json("status")["nodes"][0]["slot"]
    cluster.inject_fault("--fail", "--kind", "caw", "--sectors", sector)
    paths = cluster.get_json("scrub")["lost_write_paths"]
    cluster.clear_faults()
    stop_event.set()
    expect_equal(writer.receive_outcome(), "ok", "the writes")
    expect_equal(paths, [], "lost_write_paths")


@register_case(wrong_result=r"lost_write_paths: \['/log'\],", is_intermittent=True)
def check_full_thin_pool(cluster):
    descriptor = open_written_file(cluster)
    cluster.inject_fault("--no-space")
    paths = cluster.get_json("scrub")["lost_write_paths"]
    cluster.clear_faults()
    os.fsync(descriptor)
    expect_equal(paths, [], "lost_write_paths")
