"""A plain write must not inherit the error of an adjacent asynchronous write."""

import os

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from system_calls import submit_io_uring
from transfer_calls import write_data

SIZE = 512


@register_case()
def check_pwrite_after_refused_write(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", bytes(SIZE))
    descriptor = os.open(f"{node}/file", os.O_RDWR | os.O_DIRECT)
    assert write_data(submit_io_uring, descriptor, b"A" * SIZE, 0) == SIZE
    # At the file position.
    assert get_outcome(write_data, submit_io_uring, descriptor, b"B" * SIZE, -1) == "ESPIPE"
    expect_equal(get_outcome(os.pwrite, descriptor, b"C" * SIZE, SIZE), SIZE, "the result of pwrite")
    expect_equal(read_file(f"{node}/file"), b"A" * SIZE + b"C" * SIZE, "the contents")
