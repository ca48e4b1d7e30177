"""The repetition of an untraceable caller's write after a peer's truncation must succeed."""

import ctypes
import errno
import os
import time

from harness import expect_equal, read_file, register_case, write_file
from system_calls import libc
from transfer_calls import start_node_and_peer

DATA = b"x" * 1000
TIMEOUT_SECONDS = 10


@register_case("write_only", "read_write")
def check_sequential_write_after_truncation(cluster, variant):
    node, peer = start_node_and_peer(cluster, "untraceable_caller")
    write_file(f"{peer}/log", b"")
    descriptor = os.open(f"{node}/log", os.O_WRONLY if variant == "write_only" else os.O_RDWR)
    os.write(descriptor, DATA)
    if not cluster.is_control:
        os.truncate(f"{peer}/log", 0)
    # os.write would repeat the call after EINTR without a limit.
    deadline = time.monotonic() + TIMEOUT_SECONDS
    failure_count = 0
    while (result := libc.write(descriptor, DATA, len(DATA))) < 0 and time.monotonic() < deadline:
        assert ctypes.get_errno() == errno.EINTR
        failure_count += 1
    expect_equal(result, len(DATA), f"the result of write after {failure_count} times EINTR")
    os.fsync(descriptor)
    expect_equal(read_file(f"{peer}/log")[len(DATA) :], DATA, "the contents at the second offset")
