"""The parts of one asynchronous read must not wait for the same slow medium error in turn."""

import mmap
import os
import time

from harness import expect_equal, expect_true, get_outcome, register_case, write_file
from lun_file import get_inode_sector
from system_calls import MIB, get_address, submit_aio, submit_io_uring


@register_case("aio", "io_uring")
def check_error_arrives_within_lease_period(cluster, variant):
    writer, reader = cluster.start_nodes("writer", "reader", lease_seconds=20)
    size = (1 if cluster.is_control else 32) * MIB
    write_file(f"{writer}/file", os.urandom(size))
    descriptor = os.open(f"{reader}/file", os.O_RDONLY)
    buffer = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    sector = get_inode_sector(f"{writer}/file")
    cluster.inject_fault("--kind", "read", "--sectors", sector, "--fail", "--latency", "1s")
    submit_read = submit_aio if variant == "aio" else submit_io_uring
    start_time = time.monotonic()
    outcome = get_outcome(submit_read, False, descriptor, get_address(buffer), size, 0)
    duration = time.monotonic() - start_time
    expect_equal(outcome, "EIO", "the read")
    expect_true(duration < 20, f"the read took {duration:.0f} s")
