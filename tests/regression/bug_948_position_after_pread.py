"""A pread of the header must not fail a later read at the same offset."""

import os

from harness import expect_equal, expect_true, get_outcome, register_case, write_file
from system_calls import read_asynchronously, submit_io_uring


@register_case()
def check_read_succeeds(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", b"data")
    descriptor = os.open(f"{node}/file", os.O_RDONLY | os.O_DIRECT)
    os.pread(descriptor, 2, 0)
    # Since bug 226, io_uring may use the file position only if the kernel advances it.
    outcome = get_outcome(read_asynchronously, submit_io_uring, descriptor, 4, -1)
    result = (outcome, os.lseek(descriptor, 0, os.SEEK_CUR))
    expect_true(result in (("ESPIPE", 0), (b"data", 4)), f"the read and the position: {result}")
    os.lseek(descriptor, 0, os.SEEK_SET)
    expect_equal(get_outcome(os.read, descriptor, 4), b"data", "a plain read")
    outcome = get_outcome(read_asynchronously, submit_io_uring, descriptor, 4, 0)
    expect_equal(outcome, b"data", "a read with an offset")
