"""An append that a peer's truncation has made short must not misplace the next one."""

import ctypes
import mmap
import os
import signal
import time

from harness import expect_equal, read_file, register_case, wait_until, write_file
from system_calls import MIB, PAGE_SIZE, RWF_APPEND, Mapping

RECORD = b"record"
NEW_SIZE = 100


def append_from_mapping(descriptor, source):
    """The first buffer fills a request, and the second needs a page read of `source`."""
    mapping = Mapping(source, is_writable=False)
    buffers = [mmap.mmap(-1, MIB), (ctypes.c_char * PAGE_SIZE).from_address(mapping.address)]
    return os.pwritev(descriptor, buffers, 0, RWF_APPEND)


@register_case()
def check_append_after_failed_part(cluster):
    node, peer, holder = cluster.start_nodes("node", "peer", "holder", lease_seconds=20)
    write_file(f"{peer}/log", b"")
    write_file(f"{peer}/source", bytes(PAGE_SIZE))
    appender = cluster.start_client()
    reader = os.open(f"{node}/log", os.O_RDONLY)
    descriptor = appender.run_call(os.open, f"{node}/log", os.O_WRONLY)
    source = appender.run_call(os.open, f"{node}/source", os.O_RDONLY)
    # The page read waits for the paused holder of the write lock.
    os.write(os.open(f"{holder}/source", os.O_WRONLY), b"x")
    cluster.signal_node("holder", signal.SIGSTOP)
    appender.start_call(append_from_mapping, descriptor, source)
    wait_until(lambda: os.fstat(reader).st_size == MIB, "the first part is written")
    os.truncate(f"{peer}/log", NEW_SIZE)
    # The node lowers the kernel's size in the background.
    time.sleep(1)
    cluster.signal_node("holder", signal.SIGCONT)
    assert appender.receive_outcome() == MIB
    assert appender.run_call(os.pwritev, descriptor, [RECORD], 0, RWF_APPEND) == len(RECORD)
    appender.run_call(os.fsync, descriptor)
    expect_equal(len(read_file(f"{peer}/log")), NEW_SIZE + len(RECORD), "the size")
