"""A stopped node's kernel must not report the end of a file that a peer has extended."""

import functools
import os
import resource
import time

from direct_sendfile import require_direct_sendfile
from harness import BackgroundCall, expect_equal, expect_true, register_case, write_file
from system_calls import PAGE_SIZE, Mapping


def expect_current_sizes(cluster, flags):
    node, peer = cluster.start_nodes("node", "peer")
    if flags & os.O_APPEND:
        require_direct_sendfile(cluster)
    for name in ("extended", "unchanged"):
        write_file(f"{peer}/{name}", b"old")
    extended, unchanged = (
        os.open(f"{node}/{name}", flags) for name in ("extended", "unchanged")
    )
    sink = os.open(os.devnull, os.O_WRONLY)
    # With O_RDWR, a cached page would make the takeover fail the descriptor.
    if flags == os.O_RDONLY:
        assert os.sendfile(sink, unchanged, 0, PAGE_SIZE) == 3
    cluster.pause_until_takeover("node")
    write_file(f"{peer}/extended", b"er", "ab")
    # With this lease period, the watchdog's margin is too short for a loaded machine.
    time.sleep(2)
    call = BackgroundCall(os.sendfile, sink, extended, 3, PAGE_SIZE)
    expect_equal(call.receive_outcome(1), "BLOCKED", "sendfile on the stopped node")
    cluster.resume_until_rejoin("node")
    expect_equal(call.receive_outcome(), 2, "sendfile of the extension")
    expect_equal(
        os.sendfile(sink, unchanged, 0, PAGE_SIZE), 3, "sendfile of the other file"
    )
    expect_equal(os.fstat(unchanged).st_size, 3, "st_size")
    expect_equal(os.lseek(unchanged, 0, os.SEEK_END), 3, "SEEK_END")


@register_case()
def check_read_only_descriptor(cluster):
    expect_current_sizes(cluster, os.O_RDONLY)


@register_case()
def check_writable_descriptor(cluster):
    expect_current_sizes(cluster, os.O_RDWR)


@register_case()
def check_writable_descriptor_with_file_size_limit(cluster):
    """The nodes are children of the launcher, and do not inherit the limit."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, limits[1]))
    expect_current_sizes(cluster, os.O_RDWR)


@register_case()
def check_appending_descriptor(cluster):
    expect_current_sizes(cluster, os.O_RDWR | os.O_APPEND)


def store_first_byte(path):
    descriptor = os.open(path, os.O_RDWR)
    Mapping(descriptor).store_bytes(0, b"O")
    return descriptor


def send_page(descriptor, offset):
    return os.sendfile(os.open(os.devnull, os.O_WRONLY), descriptor, offset, PAGE_SIZE)


@register_case()
def check_dirty_page_exposes_no_zeros(cluster):
    node, _ = cluster.start_nodes("node", "peer")
    write_file(f"{node}/file", b"old")
    client = cluster.start_client()
    descriptor = client.run_call(store_first_byte, f"{node}/file")
    cluster.pause_until_takeover("node")
    time.sleep(2)
    client.start_call(send_page, descriptor, 0)
    outcome = client.receive_outcome(1)
    expect_true(
        outcome in (3, "BLOCKED"), f"sendfile on the stopped node gives {outcome}"
    )


def expect_no_early_end_of_file(cluster, open_file, has_page_read=False):
    node, peer = cluster.start_nodes("node", "peer")
    if has_page_read or open_file is store_first_byte:
        require_direct_sendfile(cluster)
    write_file(f"{peer}/file", bytes(PAGE_SIZE))
    client = cluster.start_client()
    descriptor = client.run_call(open_file, f"{node}/file")
    if has_page_read:
        cluster.inject_fault("--initiator", "node", "--kind", "read", "--stall")
        client.run_call(os.posix_fadvise, descriptor, 0, PAGE_SIZE, os.POSIX_FADV_WILLNEED)
        time.sleep(0.5)
    cluster.pause_until_takeover("node")
    os.truncate(f"{peer}/file", 2 * PAGE_SIZE)
    time.sleep(2)
    client.start_call(send_page, descriptor, PAGE_SIZE)
    expect_equal(client.receive_outcome(1), "BLOCKED", "sendfile on the stopped node")


def cache_first_page(path):
    descriptor = os.open(path, os.O_RDWR)
    assert send_page(descriptor, 0) == PAGE_SIZE
    # The watchdog skips a file with a running page read, which ends only after its reply.
    os.fstatvfs(descriptor)
    return descriptor


@register_case()
def check_writable_descriptor_with_cached_page(cluster):
    expect_no_early_end_of_file(cluster, cache_first_page)


@register_case()
def check_file_with_dirty_page(cluster):
    expect_no_early_end_of_file(cluster, store_first_byte)


@register_case()
def check_file_with_running_page_read(cluster):
    open_file = functools.partial(os.open, flags=os.O_RDONLY)
    expect_no_early_end_of_file(cluster, open_file, has_page_read=True)
