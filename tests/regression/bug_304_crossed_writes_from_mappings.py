"""Two nodes each write one file from a mapping of the other's."""

import mmap
import os
import time

from harness import expect_equal, expect_true, register_case, write_file
from system_calls import MIB

SIZE = 2 * MIB
WRITE_COUNT = 10


def write_from_mapping(source_path, target_path):
    mapping = mmap.mmap(os.open(source_path, os.O_RDONLY), SIZE, prot=mmap.PROT_READ)
    target = os.open(target_path, os.O_WRONLY)
    # The first part takes the write lock, and the last one faults.
    buffers = [bytes(SIZE - 1), memoryview(mapping)[:1]]
    return [os.pwritev(target, buffers, 0) for _ in range(WRITE_COUNT)]


@register_case()
def check_writes_complete(cluster):
    nodes = cluster.start_nodes("first", "second", lease_seconds=20)
    clients = [cluster.start_client() for _ in nodes]
    for index in range(2):
        write_file(f"{nodes[0]}/{index}", bytes(SIZE))
    cluster.inject_fault("--latency", "5ms")
    for index, node in enumerate(nodes):
        clients[index].start_call(write_from_mapping, f"{node}/{1 - index}", f"{node}/{index}")
    for client in clients:
        expect_equal(client.receive_outcome(), [SIZE] * WRITE_COUNT, "the byte counts")


def count_continuous_writes(source_path, target_path):
    mapping = mmap.mmap(os.open(source_path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    target = os.open(target_path, os.O_WRONLY)
    write_count, deadline = 0, time.monotonic() + 10
    while time.monotonic() < deadline:
        os.pwrite(target, mapping, 0)
        write_count += 1
    return write_count


@register_case(wrong_result="the numbers of writes are", is_intermittent=True)
def check_no_writer_starves(cluster):
    nodes = cluster.start_nodes("first", "second", lease_seconds=20)
    clients = [cluster.start_client() for _ in nodes]
    for index in range(2):
        write_file(f"{nodes[0]}/{index}", bytes(2 * SIZE))
    for index, node in enumerate(nodes):
        clients[index].start_call(count_continuous_writes, f"{node}/{1 - index}", f"{node}/{index}")
    counts = [client.receive_outcome() for client in clients]
    expect_true(20 * min(counts) >= max(counts), f"the numbers of writes are {counts}")
