"""A pread of the header must not fail the first io_uring read at the file position."""

import os

from harness import expect_equal, get_outcome, register_case, write_file
from system_calls import read_asynchronously, submit_io_uring


@register_case()
def check_read_succeeds(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", b"data")
    descriptor = os.open(f"{node}/file", os.O_RDONLY | os.O_DIRECT)
    os.pread(descriptor, 2, 0)
    outcome = get_outcome(read_asynchronously, submit_io_uring, descriptor, 4, -1)
    expect_equal(outcome, b"data", "the read")
