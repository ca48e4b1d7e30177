"""In an outage, calls must end after io_timeout, and a blocking lock after a signal."""

import errno
import fcntl
import mmap
import os
import signal
import time

from harness import (
    BackgroundCall,
    expect_equal,
    expect_true,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from lun_file import LunFile, get_inode_sector
from mapped_stores import map_new_file, store_and_sync
from system_calls import MIB, Mapping


def start_node_with_timeout(cluster):
    return cluster.start_nodes("node", mount_options="io_timeout=3s", lease_seconds=20)[0]


def expect_timeout(function, *arguments):
    outcome = BackgroundCall(function, *arguments).receive_outcome(25)
    expect_true(outcome in ("ETIMEDOUT", "EIO"), f"{function.__name__} gives {outcome}")


@register_case()
def check_write_during_release(cluster):
    descriptor = os.open(f"{start_node_with_timeout(cluster)}/file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"first")
    cluster.inject_fault("--stall")
    # The release starts when the lock is 2 s old.
    time.sleep(3)
    expect_timeout(os.write, descriptor, b"second")


def fill_mapping(path):
    mapping = map_new_file(path, 200 * MIB)
    mapping.store_bytes(0, b"x" * mapping.size)


@register_case()
def check_rename_of_mapped_file(cluster):
    (node,) = cluster.start_nodes("node", mount_options="io_timeout=3s")
    client = cluster.start_client()
    cluster.inject_fault("--kind", "write", "--stall", "--skip", 5)
    client.start_call(fill_mapping, f"{node}/file")
    # A listing would write its key, and so move the stall to another write.
    wait_until(lambda: os.access(f"{node}/file", os.F_OK), "the file exists")
    assert client.receive_outcome(5) in ("ok", "BLOCKED")
    expect_timeout(os.rename, f"{node}/file", f"{node}/renamed")


@register_case("sendfile", "flock")
def check_call_on_open_file(cluster, variant):
    node = start_node_with_timeout(cluster)
    write_file(f"{node}/file", b"data")
    descriptor = os.open(f"{node}/file", os.O_RDONLY)
    cluster.inject_fault("--stall")
    if variant == "sendfile":
        expect_timeout(os.sendfile, os.pipe()[1], descriptor, 0, 4)
    else:
        expect_timeout(fcntl.flock, descriptor, fcntl.LOCK_EX)


def raise_interruption(_signal_number, _frame):
    raise InterruptedError(errno.EINTR, "SIGALRM")


def lock_until_alarm(descriptor):
    signal.signal(signal.SIGALRM, raise_interruption)
    signal.alarm(2)
    fcntl.flock(descriptor, fcntl.LOCK_EX)


@register_case()
def check_signal_interrupts_lock(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    fcntl.flock(os.open(f"{peer}/lock", os.O_CREAT), fcntl.LOCK_EX)
    client = cluster.start_client()
    descriptor = client.run_call(os.open, f"{node}/lock", os.O_RDONLY)
    cluster.inject_fault("--stall")
    client.start_call(lock_until_alarm, descriptor)
    expect_equal(client.receive_outcome(25), "EINTR", "flock")
    # The interrupted request's command times out after 15 s.
    client.start_call(os.close, descriptor)
    expect_equal(client.receive_outcome(8), "ok", "close")


@register_case()
def check_stall_of_writes_only(cluster):
    descriptor = os.open(f"{start_node_with_timeout(cluster)}/file", os.O_WRONLY | os.O_CREAT)
    cluster.inject_fault("--kind", "write", "--stall")
    os.write(descriptor, bytes(8192))
    expect_timeout(os.fsync, descriptor)


@register_case()
def check_stall_of_one_sector(cluster):
    """The LUN answers the node's other reads. Without io_timeout, the call would last 40 s."""
    node = start_node_with_timeout(cluster)
    peer = cluster.mount_node("peer")
    write_file(f"{peer}/file", b"data")
    sector = get_inode_sector(f"{peer}/file")
    cluster.inject_fault("--initiator", "node", "--kind", "read", "--sectors", sector, "--stall")
    outcome = BackgroundCall(os.stat, f"{node}/file").receive_outcome(10)
    cluster.clear_faults()
    expect_equal(outcome, "ETIMEDOUT", "stat")


@register_case("buffered", "synchronous")
def check_stores_survive_stalled_commit(cluster, variant):
    """A writeback must outlast io_timeout, both behind another commit and with O_SYNC."""
    lun = LunFile(cluster)
    node = cluster.mount_node("node", mount_options="io_timeout=1s")
    write_file(f"{node}/file", bytes(2 * mmap.PAGESIZE))
    descriptor = os.open(f"{node}/file", os.O_RDWR | (os.O_SYNC if variant == "synchronous" else 0))
    mapping = Mapping(descriptor, mmap.PAGESIZE)
    store_and_sync(mapping, b"old")
    cluster.inject_fault("--kind", "caw", "--sectors", lun.find_first_journal(), "--stall")
    if variant == "buffered":
        os.pwrite(descriptor, b"x" * mmap.PAGESIZE, mmap.PAGESIZE)
        # The background commit starts when the write is 2 s old, and holds the file's mutex.
        time.sleep(3)
    mapping.store_bytes(0, b"new")
    sync_call = BackgroundCall(mapping.sync_pages)
    time.sleep(4)
    cluster.clear_faults()
    sync_call.receive_outcome()
    call = BackgroundCall(mapping.sync_pages)
    expect_equal(call.receive_outcome(), "ok", "msync after the stall")
    expect_equal(read_file(f"{cluster.mount_node('peer')}/file")[:3], b"new", "the stores")
