"""A successful read into a mapping must reach the file, if a page is removed before its request."""

import ctypes
import mmap
import os
import random
import resource
import struct
import time

from case_cluster import list_descendants
from harness import (
    BackgroundCall,
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from system_calls import (
    MIB,
    PAGE_SIZE,
    Mapping,
    invoke_optional_syscall,
    invoke_syscall,
    libc,
    raise_on_failure,
    raise_on_negative,
)
from transfer_calls import (
    SUBMITTERS,
    retry_after_eintr,
    start_node_and_peer,
    transfer_synchronously,
)

SIZE = 2 * PAGE_SIZE
MAP_FIXED = 0x10


class AioContext:
    """Uses one iocb for all its transfers."""

    def __init__(self):
        self.context = ctypes.c_ulong(0)
        self.control_block = ctypes.create_string_buffer(64)
        invoke_optional_syscall("io_setup", 1, ctypes.byref(self.context))

    def submit_transfer(self, is_write, descriptor, address, size, offset):
        fields = (int(is_write), 0, descriptor, address, size, offset)
        struct.pack_into("=16xHhIQQq", self.control_block, 0, *fields)
        pointer = ctypes.c_void_p(ctypes.addressof(self.control_block))
        invoke_syscall("io_submit", self.context, 1, ctypes.byref(pointer))
        event = ctypes.create_string_buffer(32)
        invoke_syscall("io_getevents", self.context, 1, 1, event, None)
        return raise_on_negative(struct.unpack("=QQqq", event.raw)[2])


class DelayedRead:
    """The second page of the buffer maps a peer's file, whose slow page read delays the request."""

    def __init__(self, cluster, variant=None):
        self.cluster = cluster
        node, self.peer = start_node_and_peer(cluster, variant)
        write_file(f"{node}/source", b"x" * SIZE)
        for name in ("target", "slow"):
            write_file(f"{node}/{name}", bytes(PAGE_SIZE))
        self.source = os.open(f"{node}/source", os.O_RDONLY | os.O_DIRECT)
        self.target = os.open(f"{node}/target", os.O_RDWR)
        self.mapping = Mapping(self.target, SIZE)
        self.mapping.load_bytes(0, 1)
        slow_file = os.open(f"{self.peer}/slow", os.O_RDONLY)
        modes = (mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | MAP_FIXED)
        address = self.mapping.address + PAGE_SIZE
        raise_on_failure(libc.mmap(address, PAGE_SIZE, *modes, slow_file, 0))

    def remove_pinned_page(self, *submit_call):
        """Returns the BackgroundCall of the read."""
        self.cluster.inject_fault("--initiator", "peer", "--kind", "read", "--latency", "500ms")
        call = BackgroundCall(*submit_call, False, self.source, self.mapping.address, SIZE, 0)
        time.sleep(0.3)
        Mapping(self.target)
        return call

    def expect_stored_data(self, outcome):
        expect_equal(outcome, SIZE, "the result of the read")
        os.fsync(self.target)
        stored_count = read_file(f"{self.peer}/target").count(b"x")
        expect_equal(stored_count, PAGE_SIZE, "the number of stored bytes")

    def expect_stored_read(self, submit):
        call = self.remove_pinned_page(retry_after_eintr, submit)
        self.cluster.clear_faults()
        self.expect_stored_data(call.receive_outcome())

    def expect_stored_or_interrupted_read(self, call):
        self.cluster.clear_faults()
        if (outcome := call.receive_outcome()) != "EINTR":
            self.expect_stored_data(outcome)


@register_case("io_uring", "io_uring_worker")
def check_read_with_queue_entry(cluster, variant):
    DelayedRead(cluster).expect_stored_read(SUBMITTERS[variant])


@register_case()
def check_read_with_reused_iocb(cluster):
    read, context, buffer = (DelayedRead(cluster), AioContext(), ctypes.create_string_buffer(1))
    context.submit_transfer(False, read.source, ctypes.addressof(buffer), 1, 1)
    read.expect_stored_read(context.submit_transfer)


@register_case("aio", wrong_result="the number of stored bytes: 0,", is_intermittent=True)
def check_read_without_visible_arguments(cluster, variant):
    DelayedRead(cluster, variant).expect_stored_read(SUBMITTERS[variant])


@register_case()
def check_synchronous_read_of_closed_descriptor(cluster):
    """The node takes this read for an asynchronous one."""
    read = DelayedRead(cluster)
    call = read.remove_pinned_page(transfer_synchronously)
    os.close(read.source)
    read.expect_stored_or_interrupted_read(call)


@register_case()
def check_synchronous_read_with_failed_inspection(cluster):
    read = DelayedRead(cluster)
    helper_id = list_descendants(cluster.node_process_ids["node"])[0]
    limits = resource.prlimit(helper_id, resource.RLIMIT_NOFILE)
    resource.prlimit(helper_id, resource.RLIMIT_NOFILE, (1, limits[1]))
    call = read.remove_pinned_page(transfer_synchronously)
    call.receive_outcome()
    resource.prlimit(helper_id, resource.RLIMIT_NOFILE, limits)
    read.expect_stored_or_interrupted_read(call)


def map_repeatedly(path, pause_path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        wait_until(lambda: not os.path.exists(pause_path), "the pause has ended")
        mmap.mmap(descriptor, PAGE_SIZE, mmap.MAP_PRIVATE, mmap.PROT_READ).close()
        time.sleep(random.random() * 0.02)


def write_back_and_map_repeatedly(path, pause_path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        wait_until(lambda: not os.path.exists(pause_path), "the pause has ended")
        os.close(os.dup(descriptor))
        time.sleep(random.random() * 0.002)
        Mapping(descriptor, is_writable=False).unmap_pages()
        time.sleep(random.random() * 0.005)


def expect_stored_reads(cluster, use_target, variant="aio"):
    """Returns the number of reads that succeeded only after a pause of `use_target`."""
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    size, offset_count = 128 * PAGE_SIZE, 1000
    write_file(f"{node}/source", data := os.urandom(size + offset_count))
    write_file(f"{node}/target", bytes(size))
    source = os.open(f"{node}/source", os.O_RDONLY | os.O_DIRECT)
    mapping = Mapping(os.open(f"{node}/target", os.O_RDWR), size)
    submit = AioContext().submit_transfer if variant == "aio" else SUBMITTERS[variant]
    # The node finds an iocb only after its first completion.
    retry_after_eintr(submit, False, source, mapping.address, size, 0)
    pause_path, pause_count = f"{cluster.directory}/pause", 0
    cluster.start_client().start_call(use_target, f"{node}/target", pause_path)
    offset, deadline = 0, time.monotonic() + 15
    while time.monotonic() < deadline:
        offset = (offset + 1) % offset_count
        call = (submit, False, source, mapping.address, size, offset)
        outcomes = (get_outcome(*call) for _ in range(20))
        if (outcome := next((value for value in outcomes if value != "EINTR"), None)) is None:
            write_file(pause_path, b"")
            outcome = retry_after_eintr(*call)
            os.unlink(pause_path)
            pause_count += 1
        expect_equal(outcome, size, "the result of a read")
        expect_true(mapping.load_bytes(0, size) == data[offset : offset + size], "a read is lost")
    return pause_count


@register_case()
def check_asynchronous_read_into_clean_pages(cluster):
    """The kernel removes a pinned page without a request if a writeback has made it clean."""
    expect_stored_reads(cluster, map_repeatedly)


@register_case("aio", "io_uring")
def check_read_beside_writeback_and_mmap(cluster, variant):
    expect_stored_reads(cluster, write_back_and_map_repeatedly, variant)


@register_case(wrong_result="the number of reads that gave EINTR 20 times", is_intermittent=True)
def check_repeated_read_does_not_starve(cluster):
    """Bug 1180."""
    pause_count = expect_stored_reads(cluster, write_back_and_map_repeatedly, "io_uring")
    expect_equal(pause_count, 0, "the number of reads that gave EINTR 20 times")


@register_case()
def check_large_read_into_mapping(cluster):
    """It exceeds the limit of dirty pages, so the kernel writes its pinned pages back."""
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    size = 64 * MIB
    write_file(f"{node}/source", data := os.urandom(size))
    source = os.open(f"{node}/source", os.O_RDONLY)
    target = os.open(f"{node}/target", os.O_RDWR | os.O_CREAT)
    os.ftruncate(target, size)
    mapping = Mapping(target, size)
    outcome = get_outcome(SUBMITTERS["io_uring"], False, source, mapping.address, size, 0)
    expect_equal(outcome, size, "the result of the read")
    mapping.sync_pages()
    expect_true(read_file(f"{node}/target") == data, "the target lacks the data")
