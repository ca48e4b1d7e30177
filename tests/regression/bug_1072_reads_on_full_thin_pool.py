"""Unsynced writes that a full thin pool has refused must not block reads of their file."""

import os

from harness import expect_equal, get_outcome, read_file, register_case, write_file

SYNCED_DATA = b"synced line\n" * 100
UNSYNCED_DATA = b"unsynced line\n"


def append_to_full_pool(cluster, node, synced_data, *fault_arguments):
    """Returns the descriptor of a log whose last append awaits space."""
    write_file(f"{node}/log", synced_data)
    descriptor = os.open(f"{node}/log", os.O_WRONLY | os.O_APPEND)
    cluster.inject_fault("--no-space", *fault_arguments)
    os.write(descriptor, UNSYNCED_DATA)
    assert get_outcome(os.fsync, descriptor) == "ENOSPC"
    return descriptor


def read_through_page_cache(descriptor):
    with open(os.memfd_create("copy"), "rb") as copy:
        while os.sendfile(copy.fileno(), descriptor, None, 1 << 20) > 0:
            pass
        copy.seek(0)
        return copy.read()


@register_case("small_file", "large_file")
def check_read_on_writers_node(cluster, variant):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    synced_data = SYNCED_DATA * (3000 if variant == "large_file" else 1)
    contents = synced_data + UNSYNCED_DATA
    descriptor = append_to_full_pool(cluster, node, synced_data, "--kind", "write")
    reader = os.open(f"{node}/log", os.O_RDONLY)
    outcome = get_outcome(os.pread, reader, len(contents) + 1, 0)
    expect_equal(outcome if isinstance(outcome, str) else outcome == contents, True, "one read")
    outcome = get_outcome(read_through_page_cache, reader)
    expect_equal(outcome if isinstance(outcome, str) else outcome == contents, True, "sendfile")
    cluster.clear_faults()
    expect_equal(get_outcome(os.fsync, descriptor), "ok", "fsync")
    expect_equal(read_file(f"{node}/log") == contents, True, "the contents are intact")


def list_data_ranges(descriptor):
    ranges, end = [], 0
    while end < os.fstat(descriptor).st_size:
        begin = os.lseek(descriptor, end, os.SEEK_DATA)
        end = os.lseek(descriptor, begin, os.SEEK_HOLE)
        ranges.append((begin, end))
    return ranges


@register_case()
def check_seek_on_writers_node(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=60)
    descriptor = os.open(f"{node}/sparse", os.O_RDWR | os.O_CREAT)
    for offset in (0, 8192, 32768):
        os.pwrite(descriptor, b"x" * 4096, offset)
    os.fsync(descriptor)
    cluster.inject_fault("--no-space", "--kind", "write")
    for offset in (4096, 20480, 1 << 20):
        os.pwrite(descriptor, b"y", offset)
    assert get_outcome(os.fsync, descriptor) == "ENOSPC"
    ranges = get_outcome(list_data_ranges, descriptor)
    cluster.clear_faults()
    expected = [(0, 12288), (20480, 24576), (32768, 36864), (1 << 20, (1 << 20) + 1)]
    expect_equal(ranges, expected, "the data ranges")


@register_case()
def check_later_write_is_refused_and_blocks_no_peer(cluster):
    writer, peer = cluster.start_nodes("writer", "peer", lease_seconds=20)
    write_file(f"{writer}/other", SYNCED_DATA)
    other = os.open(f"{writer}/other", os.O_WRONLY | os.O_APPEND)
    append_to_full_pool(cluster, writer, SYNCED_DATA, "--kind", "write")
    expect_equal(get_outcome(os.write, other, UNSYNCED_DATA), "ENOSPC", "a write without space")
    expect_equal(get_outcome(read_file, f"{peer}/other"), SYNCED_DATA, "the peer's read")
    cluster.clear_faults()
    expect_equal(get_outcome(os.write, other, UNSYNCED_DATA), len(UNSYNCED_DATA), "the next write")
    expect_equal(read_file(f"{peer}/other"), SYNCED_DATA + UNSYNCED_DATA, "the contents")


@register_case(wrong_result="the size: 'ETIMEDOUT',")
def check_stat_on_peer(cluster):
    writer, peer = cluster.start_nodes("writer", "peer")
    append_to_full_pool(cluster, writer, SYNCED_DATA, "--kind", "write")
    size = get_outcome(os.path.getsize, f"{peer}/log")
    cluster.clear_faults()
    expect_equal(size, len(SYNCED_DATA + UNSYNCED_DATA), "the size")
