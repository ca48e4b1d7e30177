"""Repeated stores to a shared mapping while a full thin pool refuses the file's commit."""

import mmap
import os

from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    write_file,
)

CHUNK_SIZE = 128 << 10
MAX_NODE_CHUNK_COUNT = 768


def expect_stores_survive(cluster, chunk_count, *fault_arguments, flags=0):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    file_size = chunk_count * CHUNK_SIZE
    write_file(f"{node}/file", b"")
    os.truncate(f"{node}/file", file_size)
    descriptor = os.open(f"{node}/file", os.O_RDWR | flags)
    appender = os.open(f"{node}/file", os.O_WRONLY)
    mapping = mmap.mmap(descriptor, file_size)
    assert mapping[0] == 0
    cluster.inject_fault("--no-space", "--kind", "write", *fault_arguments)
    os.pwrite(appender, b"append", file_size)
    expected = bytearray(file_size) + b"append"
    for value, first_offset in enumerate((0, 2 * mmap.PAGESIZE, 1), start=1):
        for offset in range(first_offset, file_size, CHUNK_SIZE):
            mapping[offset] = expected[offset] = value
        expect_equal(get_outcome(mapping.flush), "ENOSPC", "msync without space")
        # After a loss, the next store would raise SIGBUS.
        expect_equal(get_outcome(os.pread, descriptor, 1, 0), b"\1", "the first byte")
    cluster.clear_faults()
    expect_equal(get_outcome(mapping.flush), "ok", "msync after space has returned")
    expect_true(read_file(f"{peer}/file") == expected, "the peer reads all changes")


@register_case("all_chunks_refused", "some_chunks_written")
def check_stores_survive(cluster, variant):
    expect_stores_survive(cluster, 8, "--skip", 4 if variant == "some_chunks_written" else 0)


@register_case()
def check_stores_survive_with_synchronous_descriptor(cluster):
    expect_stores_survive(cluster, 8, flags=os.O_SYNC)


@register_case(wrong_result="msync without space: 'EIO',")
def check_stores_beyond_memory_limit(cluster):
    # The append takes the last chunk.
    expect_stores_survive(cluster, MAX_NODE_CHUNK_COUNT - 1)
