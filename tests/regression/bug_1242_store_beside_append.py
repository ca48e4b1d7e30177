"""A record that a read has returned must accept a store, even if its append has not returned."""

import os
import time

from harness import expect_equal, read_file, register_case, write_file
from system_calls import Mapping

RECORD = b"." * 100
RECORD_COUNT = 3000


def append_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    for index in range(RECORD_COUNT):
        os.write(descriptor, RECORD)
        time.sleep(index % 10 * 50e-6)
    os.close(descriptor)


def mark_newest_records(path):
    """Returns the offsets of the stores."""
    descriptor = os.open(path, os.O_RDWR)
    size = RECORD_COUNT * len(RECORD)
    mapping = Mapping(descriptor, size)
    offsets = []
    end_offset = 0
    while end_offset < size:
        if data := os.pread(descriptor, 65536, end_offset):
            end_offset += len(data)
            offsets.append(end_offset - 1)
            mapping.store_bytes(offsets[-1], b"x")
    os.fsync(descriptor)
    return offsets


@register_case()
def check_store_to_newest_record(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{node}/log", b"")
    appender, marker = cluster.start_client(), cluster.start_client()
    marker.start_call(mark_newest_records, f"{node}/log")
    appender.start_call(append_records, f"{node}/log")
    assert appender.receive_outcome(timeout=150) == "ok"
    offsets = marker.receive_outcome()
    expect_equal(type(offsets), list, f"the type of the outcome {str(offsets)[:40]}")
    data = read_file(f"{peer}/log")
    expect_equal([offset for offset in offsets if data[offset] != ord("x")], [], "the lost stores")
