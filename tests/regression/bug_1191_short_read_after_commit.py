"""A split read during which a thin pool accepts the writes that it refused at the first part."""

import os

from harness import expect_equal, expect_true, register_case, write_file

FILE_SIZE = 4 << 20
WRITE_OFFSET = 3 << 20


@register_case()
def check_read_is_complete(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{root}/log", bytes(FILE_SIZE))
    descriptor = os.open(f"{root}/log", os.O_RDWR)
    cluster.inject_fault("--no-space", "--kind", "write", "--count", 1)
    os.pwrite(descriptor, b"unsynced", WRITE_OFFSET)
    actual = os.pread(descriptor, FILE_SIZE, 0)
    expect_equal(len(actual), FILE_SIZE, "the size of the read")
    expected = (bytes(WRITE_OFFSET) + b"unsynced").ljust(FILE_SIZE, b"\0")
    expect_true(actual == expected, "the read returned the file's contents")
