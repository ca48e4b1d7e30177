"""The writeback of an earlier store must not replace a time that futimens has set."""

import fcntl
import mmap
import os
import signal

from foreign_reads import expect_stored_read
from harness import expect_equal, expect_true, read_file, register_case, write_file
from system_calls import Mapping

TIME_SECONDS = 1_000_000_000


def set_times(file):
    os.utime(file, (TIME_SECONDS, TIME_SECONDS))


def expect_time_after_writeback(cluster, has_write_lease):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", b"data")
    descriptor = os.open(f"{node}/file", os.O_RDWR)
    if has_write_lease:
        signal.signal(signal.SIGIO, signal.SIG_IGN)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    with mmap.mmap(descriptor, 4) as mapping:
        mapping[:3] = b"new"
        set_times(descriptor)
    os.close(descriptor)
    expect_equal(os.stat(f"{node}/file").st_mtime, TIME_SECONDS, "the modification time")


@register_case()
def check_time_survives_writeback(cluster):
    expect_time_after_writeback(cluster, has_write_lease=False)


@register_case(wrong_result=r"the modification time: \d+\.\d+, expected 1000000000")
def check_time_beside_write_lease(cluster):
    """The lease fails the open that the node needs for the writeback."""
    expect_time_after_writeback(cluster, has_write_lease=True)


@register_case()
def check_only_later_store_changes_time(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{node}/file", b"old")
    mapping = Mapping(os.open(f"{node}/file", os.O_RDWR))
    mapping.store_bytes(0, b"one")
    set_times(f"{node}/file")
    expect_equal(read_file(f"{peer}/file"), b"one", "the contents")
    expect_equal(os.stat(f"{peer}/file").st_mtime, TIME_SECONDS, "the modification time")
    mapping.store_bytes(0, b"two")
    set_times(f"{node}/file")
    mapping.store_bytes(0, b"six")
    expect_equal(read_file(f"{peer}/file"), b"six", "the contents")
    expect_true(os.stat(f"{peer}/file").st_mtime > TIME_SECONDS, "the time misses the last store")


@register_case()
def check_read_into_mapping_beside_futimens(cluster):
    expect_stored_read(cluster, set_times)
