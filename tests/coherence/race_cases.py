"""Mappings, truncations and locks that several mounts use at once."""

import ctypes
import errno
import io
import mmap
import multiprocessing
import os
import signal
import struct
import threading
import time
from pathlib import Path

from framework import accept_errors, register_case, run_concurrently, run_in_processes
from system_calls import MIB, PAGE_SIZE, Mapping, invoke_syscall


def read_kernel_size(descriptor):
    """Returns the size that the kernel has cached, without a request."""
    at_empty_path, at_statx_dont_sync, statx_size = 0x1000, 0x4000, 0x200
    status = ctypes.create_string_buffer(256)
    invoke_syscall("statx", descriptor, b"", at_empty_path | at_statx_dont_sync, statx_size, status)
    return struct.unpack_from("=Q", status, 40)[0]


@register_case
def check_interleaved_pixels(context):
    """As numpy.memmap does, each mount fills its columns of an image and calls msync."""
    row_count, part = 256, 300
    row = b"".join(bytes([1 + index]) * part for index in range(context.mount_count))
    context.create_file(bytes(len(row) * row_count))
    mappings = [
        Mapping(context.open_file(index), len(row) * row_count)
        for index in range(context.mount_count)
    ]

    def fill_columns(index):
        for offset in range(index * part, mappings[index].size, len(row)):
            mappings[index].store_bytes(offset, bytes([1 + index]) * part)
            time.sleep(0.001)
        mappings[index].sync_pages()

    run_in_processes(fill_columns, context.mount_count)
    return {"intact_rows": row_count}, {"intact_rows": context.read_file().count(row)}


@register_case
def check_mapped_counter(context):
    """The mounts increment a counter in turn, and make no system call on the file."""
    final_value = 10 * context.mount_count
    context.create_file(bytes(1))
    mappings = [Mapping(context.open_file(index)) for index in range(context.mount_count)]

    def increment_in_turn(index):
        for value in range(index, final_value, context.mount_count):
            while mappings[index].load_bytes(0, 1) != bytes([value]):
                time.sleep(0.001)
            mappings[index].store_bytes(0, bytes([value + 1]))

    run_in_processes(increment_in_turn, context.mount_count)
    return bytes([final_value]), context.read_file()


def count_reverted_writes(context, writer_index):
    """Mount 0 keeps storing to a page while another byte of it is written with pwrite."""
    write_count = 200 if writer_index == 0 else 20
    context.create_file(bytes(2))
    mapping, writer = Mapping(context.open_file(0)), context.open_file(writer_index)
    is_finished = mmap.mmap(-1, 1)

    def store_or_write(index):
        while index == 0 and not is_finished[0]:
            mapping.store_bytes(0, b"x")
        reverted_count = 0
        try:
            for value in range(1, write_count * index + 1):
                os.pwrite(writer, bytes([value]), 1)
                reverted_count += os.pread(writer, 1, 1) != bytes([value])
        finally:
            is_finished[0] = 1
        return reverted_count

    return {"reverted_writes": 0}, {"reverted_writes": sum(run_in_processes(store_or_write, 2))}


@register_case
def check_local_write_during_stores(context):
    return count_reverted_writes(context, writer_index=0)


@register_case
def check_peer_write_during_stores(context):
    return count_reverted_writes(context, writer_index=1)


def compare_sizes_after_truncations(context, measure_size):
    context.create_file(bytes(3 * PAGE_SIZE))
    descriptor = context.open_file(0, os.O_RDONLY)
    expected_sizes = [2 * PAGE_SIZE + 1, PAGE_SIZE + 1, 5 * PAGE_SIZE, PAGE_SIZE, 0]
    sizes = []
    for size in expected_sizes:
        os.truncate(context.get_path(1), size)
        sizes.append(measure_size(descriptor))
    return expected_sizes, sizes


@register_case
def check_size_after_truncation(context):
    return compare_sizes_after_truncations(context, read_kernel_size)


@register_case
def check_sendfile_after_truncation(context):
    target = os.open(os.devnull, os.O_WRONLY)
    return compare_sizes_after_truncations(
        context, lambda descriptor: os.sendfile(target, descriptor, 0, MIB)
    )


@register_case
def check_stat_and_seek_after_truncation(context):
    """With cached pages, a push does not lower the kernel's size."""

    def measure_size(descriptor):
        sizes = {os.fstat(descriptor).st_size, os.lseek(descriptor, 0, os.SEEK_END)}
        os.posix_fadvise(descriptor, 0, 1, os.POSIX_FADV_WILLNEED)
        return sizes.pop() if len(sizes) == 1 else sizes

    return compare_sizes_after_truncations(context, measure_size)


@register_case
def check_append_position_after_truncation(context):
    context.create_file(bytes(PAGE_SIZE))
    mmap.mmap(context.open_file(0, os.O_RDONLY), 0, access=mmap.ACCESS_COPY).read(1)
    appender = context.open_file(0, os.O_WRONLY | os.O_APPEND)
    os.truncate(context.get_path(1), 1)
    os.write(appender, b"x")
    return 2, os.lseek(appender, 0, os.SEEK_CUR)


@register_case
def check_loads_during_truncations(context):
    """A shrink of the kernel's size must not zero bytes that the peer has written after it."""
    round_count = 40
    context.create_file(bytes(2))
    mapping = Mapping(context.open_file(0, os.O_RDONLY), is_writable=False)
    peer = context.open_file(1)

    def load_or_truncate(index):
        # The first byte is odd while the second is missing or old, and equals it otherwise.
        for value in range(2, 2 * round_count * index + 1, 2):
            os.pwrite(peer, bytes([value - 1]), 0)
            os.ftruncate(peer, 1)
            os.pwrite(peer, bytes([value, value]), 0)
            time.sleep(0.002 * (value % 7))
        wrong_count = 0
        while (first := mapping.load_bytes(0, 1)[0]) != 2 * round_count:
            second = mapping.load_bytes(1, 1)[0]
            is_stable = first % 2 == 0 and mapping.load_bytes(0, 1)[0] == first
            wrong_count += is_stable and second != first
        return wrong_count

    return {"wrong_loads": 0}, {"wrong_loads": sum(run_in_processes(load_or_truncate, 2))}


@register_case
def check_store_after_reopening_for_writing(context):
    """Pages that were read without the write lock must not become writable."""
    context.create_file(b"old")
    Mapping(context.open_file(0, os.O_RDONLY), is_writable=False).load_bytes(0, 3)
    Mapping(context.open_file(0)).store_bytes(0, b"new")
    return b"new", context.read_file()


@register_case
def check_crossed_copies(context):
    """Each mount copies from the file that the other is writing, which must not deadlock."""
    round_count, size = 10, 1000
    descriptors = [
        [context.open_file(index, os.O_RDWR | os.O_CREAT, name) for name in "ab"]
        for index in (0, 1)
    ]
    for index in (0, 1):
        os.pwrite(descriptors[index][index], bytes(size), 0)
        os.fsync(descriptors[index][index])
    copied_sizes = []

    def write_and_copy(index):
        source, target = descriptors[index][1 - index], descriptors[index][index]
        for _ in range(round_count):
            os.pwrite(target, bytes(size), 0)
            copied_sizes.append(os.copy_file_range(source, target, size, 0, 0))

    run_concurrently(write_and_copy, 2)
    return [size] * 2 * round_count, copied_sizes


def write_during_takeover(context):
    """Pauses node 0, and overwrites the file on mount 1, which waits for the takeover."""
    server_pid = context.get_server_pid()
    os.kill(server_pid, signal.SIGSTOP)
    try:
        context.create_file(b"peer")
    finally:
        os.kill(server_pid, signal.SIGCONT)
    # Returns once node 0 has rejoined.
    os.mkdir(context.get_path(0, "directory"))


@register_case
def check_dirty_page_after_takeover(context):
    """The stores of a node that was taken over are reported as lost, and never written."""
    context.create_file(b"old.")
    mapping = Mapping(context.open_file(0))
    mapping.store_bytes(0, b"lost")
    write_during_takeover(context)
    reopened_contents = Mapping(context.open_file(0, os.O_RDONLY), is_writable=False).load_bytes(
        0, 4
    )
    error_code = 0
    try:
        mapping.sync_pages()
    except OSError as error:
        error_code = error.errno
    return (b"peer", errno.EIO, b"peer"), (reopened_contents, error_code, context.read_file())


@register_case
def check_clean_page_after_takeover(context):
    context.create_file(b"old")
    descriptor = context.open_file(0, os.O_RDONLY)
    mapping = Mapping(descriptor, is_writable=False)
    mapping.load_bytes(0, 3)
    write_during_takeover(context)
    # The refresh follows the rejoin, and sets the size last.
    while read_kernel_size(descriptor) != len(b"peer"):
        time.sleep(0.01)
    return b"peer", mapping.load_bytes(0, 4)


def load_after_takeover(context, interrupt_node, resume_node):
    """Returns what a mapping on mount 0 shows after mount 1 has overwritten the file.

    A load that waits or fails is not stale, and counts as the new contents. An earlier page is
    being read meanwhile, which blocks an invalidation of the whole file.
    """
    context.create_file(bytes(MIB) + b"old")
    mapping = mmap.mmap(context.open_file(0, os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
    assert mapping[MIB:] == b"old"
    loaded = mmap.mmap(-1, 3)
    loaded[:] = b"new"

    def load_last_page():
        loaded[:] = mapping[MIB:]

    first_loader, last_loader = (
        multiprocessing.get_context("fork").Process(target=function)
        for function in (mapping.read_byte, load_last_page)
    )
    try:
        interrupt_node()
        first_loader.start()
        context.write_on_peer(b"new", MIB)
        last_loader.start()
        last_loader.join(timeout=1)
    finally:
        resume_node()
    first_loader.join()
    last_loader.join()
    return b"new", loaded[:]


@register_case
def check_page_of_stopped_node(context):
    server_pid = context.get_server_pid()
    return load_after_takeover(
        context,
        lambda: os.kill(server_pid, signal.SIGSTOP),
        lambda: os.kill(server_pid, signal.SIGCONT),
    )


@register_case
def check_page_of_evicted_node(context):
    cluster = context.get_cluster()

    def cut_off_and_evict():
        cluster.run_fault_command(0, "--hold")
        cluster.evict_node(0)

    return load_after_takeover(context, cut_off_and_evict, cluster.end_faults)


def load_after_exit(context, signal_number):
    server_pid = context.get_server_pid()
    return load_after_takeover(
        context,
        lambda: os.kill(server_pid, signal_number),
        lambda: context.kill_and_remount(server_pid),
    )


@register_case
def check_page_of_killed_node(context):
    return load_after_exit(context, signal.SIGKILL)


@register_case
def check_page_of_terminated_node(context):
    return load_after_exit(context, signal.SIGTERM)


def find_child_pid(pid, name):
    """Selects by `name`, because a sanitizer's symbolizer is a child too."""
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return {Path(f"/proc/{child}/comm").read_text().strip(): int(child) for child in children}[name]


def load_after_simultaneous_kill(context, process_names):
    pids = {"node": context.get_server_pid()}
    pids["helper"] = find_child_pid(pids["node"], "diskbound-help")
    pids["watchdog"] = find_child_pid(pids["helper"], "fuse-watchdog")

    def kill_processes():
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for name in process_names:
                os.kill(pids[name], signal_number)

    return load_after_takeover(
        context, kill_processes, lambda: context.kill_and_remount(pids["node"])
    )


@register_case
def check_page_of_killed_watchdog_and_node(context):
    return load_after_simultaneous_kill(context, ["watchdog", "node"])


@register_case
def check_page_of_killed_watchdog_and_helper(context):
    return load_after_simultaneous_kill(context, ["watchdog", "helper"])


@register_case
def check_page_of_killed_helper_beside_a_running_request(context):
    """Bug 3302: the node invalidates its pages only after that request, which waits for node 2."""
    server_pid = context.get_server_pid()
    helper_pid = find_child_pid(server_pid, "diskbound-help")
    pids = (find_child_pid(helper_pid, "fuse-watchdog"), helper_pid)
    context.create_file(b"old")
    mapping = mmap.mmap(context.open_file(0, os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
    assert mapping[:] == b"old"
    peer_pid = int((context.get_cluster().directory / "run/node-2.pid").read_text())
    loaded = mmap.mmap(-1, 3)
    loaded[:] = b"new"

    def load_page():
        loaded[:] = mapping[:]

    requester, loader = (
        multiprocessing.get_context("fork").Process(target=function)
        for function in (lambda: os.path.exists(context.get_path(0, "unsynced")), load_page)
    )
    os.write(context.open_file(2, os.O_WRONLY | os.O_CREAT, "unsynced"), b"data")
    os.kill(peer_pid, signal.SIGSTOP)
    threading.Timer(1, os.kill, (peer_pid, signal.SIGCONT)).start()
    requester.start()
    time.sleep(0.2)
    try:
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                os.kill(pid, signal_number)
        context.write_on_peer(b"new", 0)
        loader.start()
        loader.join(timeout=1)
    finally:
        context.kill_and_remount(server_pid)
    requester.join()
    loader.join()
    return b"new", loaded[:]


@register_case
def check_page_of_stopped_node_with_new_watchdog(context):
    server_pid = context.get_server_pid()
    helper_pid = find_child_pid(server_pid, "diskbound-help")

    def kill_watchdog_and_stop_node():
        os.kill(find_child_pid(helper_pid, "fuse-watchdog"), signal.SIGKILL)
        os.kill(server_pid, signal.SIGSTOP)

    return load_after_takeover(
        context, kill_watchdog_and_stop_node, lambda: os.kill(server_pid, signal.SIGCONT)
    )


@register_case
def check_store_before_termination(context):
    server_pid = context.get_server_pid()
    context.create_file(b"old")
    Mapping(context.open_file(0)).store_bytes(0, b"new")
    os.kill(server_pid, signal.SIGTERM)
    while context.cluster.is_running(0):
        time.sleep(0.01)
    context.cluster.control_member("restart", 0)
    return b"new", context.read_file()


def count_lost_reads(context, drop_pages):
    """Reads another file into a shared mapping, whose pages `drop_pages` keeps invalidating.

    The kernel pins the pages for the duration of a read, and invalidates pinned pages too.
    """
    round_count, size = 12, MIB + 3 * PAGE_SIZE
    context.create_file(bytes(size))
    source = context.open_file(0, os.O_RDWR | os.O_CREAT, "source")
    os.write(source, contents := os.urandom(size + round_count))
    os.fsync(source)
    with accept_errors(errno.ENODEV):
        mapping = memoryview(mmap.mmap(context.open_file(0), size))
    is_finished = mmap.mmap(-1, 1)

    def drop_or_read(index):
        while index == 0 and not is_finished[0]:
            drop_pages()
        lost_count = 0
        try:
            for offset in range(round_count * index):
                if offset % 2 == 0:
                    os.lseek(source, offset, os.SEEK_SET)
                    assert io.FileIO(source, closefd=False).readinto(mapping) == size
                else:
                    assert os.preadv(source, [mapping[:100], mapping[100:]], offset) == size
                lost_count += bytes(mapping) != contents[offset : offset + size]
        finally:
            is_finished[0] = 1
        return lost_count

    return {"lost_reads": 0}, {"lost_reads": sum(run_in_processes(drop_or_read, 2))}


@register_case
def check_read_into_mapping_beside_peer(context):
    return count_lost_reads(context, context.read_file)


@register_case
def check_read_into_mapping_beside_mmap(context):
    def map_file():
        with open(context.get_path(0), "rb") as file:
            mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ).close()
        time.sleep(0.002)

    return count_lost_reads(context, map_file)
