"""A read that the kernel splits into several requests must succeed, and return one version."""

import ctypes
import itertools
import os
import struct
import time

from harness import expect_equal, expect_true, register_case, wait_until, write_file
from system_calls import MIB, get_address, read_asynchronously, run_io_uring_entry
from transfer_calls import SUBMITTERS, retry_after_eintr, start_node_and_peer


def write_versions(path, size):
    """Stores each version at the start and then at the end, so the end is never newer."""
    descriptor = os.open(path, os.O_WRONLY)
    for version in itertools.count(1):
        for offset in (0, size - 8):
            os.pwrite(descriptor, struct.pack(">Q", version), offset)
        time.sleep(0.0001)


def open_changing_file(cluster, reader_mount, writer_mount, size):
    write_file(f"{writer_mount}/file", bytes(size))
    descriptor = os.open(f"{reader_mount}/file", os.O_RDONLY | os.O_DIRECT)
    cluster.start_client().start_call(write_versions, f"{writer_mount}/file", size)
    wait_until(lambda: any(os.pread(descriptor, 8, 0)), "the writer has started")
    return descriptor


def expect_one_version(data):
    expect_true(data[-8:] <= data[:8], f"the read has the versions {data[:8]} and {data[-8:]}")


@register_case(*SUBMITTERS)
def check_large_read(cluster, variant):
    size = 8 * MIB
    descriptor = open_changing_file(cluster, *start_node_and_peer(cluster, variant), size)
    for _ in range(20):
        data = retry_after_eintr(read_asynchronously, SUBMITTERS[variant], descriptor, size, 0)
        expect_one_version(data)
        min_size = MIB if variant == "untraceable_caller" else size
        expect_true(len(data) >= min_size, f"the read returned only {len(data)} bytes")


@register_case()
def check_readv_beside_local_writes(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    buffers = [bytearray(8) for _ in range(1000)]
    descriptor = open_changing_file(cluster, node, node, 8000)
    for _ in range(100):
        expect_equal(os.preadv(descriptor, buffers, 0), 8000, "the result of preadv")
        expect_one_version(b"".join(buffers))


@register_case(wrong_result="the read has the versions", is_intermittent=True)
def check_asynchronous_readv(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    data = bytearray(8000)
    descriptor = open_changing_file(cluster, node, node, len(data))
    buffers = [(get_address(data) + offset, 8) for offset in range(0, len(data), 8)]
    vector = (ctypes.c_size_t * 2 * len(buffers))(*buffers)
    readv_opcode = 1
    fields = (readv_opcode, descriptor, 0, ctypes.addressof(vector), len(buffers))
    for _ in range(1000):
        size = retry_after_eintr(run_io_uring_entry, struct.pack("=B3xiqQI", *fields))
        expect_equal(size, len(data), "the result of the read")
        expect_one_version(data)
