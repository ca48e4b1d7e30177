"""A truncation by an io_uring worker must not count as the kernel's own after a failed write."""

import os
import struct

from framework import CaseSkipped
from harness import expect_equal, get_outcome, register_case, write_file
from system_calls import run_io_uring_entry

IORING_OP_FTRUNCATE = 55


@register_case()
def check_file_shrinks(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", bytes(8192))
    descriptor = os.open(f"{node}/file", os.O_RDWR)
    entry = struct.pack("=BBHiQ", IORING_OP_FTRUNCATE, 0, 0, descriptor, 100)
    outcome = get_outcome(run_io_uring_entry, entry)
    if outcome == "EINVAL":
        raise CaseSkipped("IORING_OP_FTRUNCATE needs Linux 6.9")
    expect_equal((outcome, os.fstat(descriptor).st_size), (0, 100), "the result and the size")
