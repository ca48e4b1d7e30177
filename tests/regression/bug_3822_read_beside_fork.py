"""A read must fill its buffer although another thread forks meanwhile.

FUSE in Linux 6.1 does not pin the buffer, so a copy-on-write fault replaces its page. `make
test-sendfile` runs that kernel. The control cases omit the fork.
"""

import concurrent.futures
import mmap
import os
import signal
import threading

from bug_2755_syncfs_ignores_sigkill import KERNEL_VERSION
from framework import CaseSkipped
from harness import (
    expect_equal,
    expect_true,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from system_calls import get_address, submit_aio


def store_after_fork(page, reader_id, node_process_id, has_fork):
    """The child resumes the node once this thread has ended, so the node sees only the reader."""
    wait_until(
        lambda: any(
            function in read_file(f"/proc/{reader_id}/stack")
            for function in (b"request_wait_answer", b"io_getevents")
        ),
        "the read waits for the node",
    )
    thread_directory = f"/proc/{reader_id}/task/{threading.get_native_id()}"
    if not has_fork:
        os.kill(node_process_id, signal.SIGCONT)
    elif os.fork() == 0:
        wait_until(lambda: not os.path.exists(thread_directory), "the thread has ended")
        os.kill(node_process_id, signal.SIGCONT)
        os._exit(0)
    page[-1] = 1


def read_beside_fork(path, flags, uses_aio, node_process_id, has_fork):
    page = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_PRIVATE)
    page[:4] = b"...."
    descriptor = os.open(path, os.O_RDONLY | flags)
    os.kill(node_process_id, signal.SIGSTOP)
    arguments = page, os.getpid(), node_process_id, has_fork
    threading.Thread(target=store_after_fork, args=arguments).start()
    if uses_aio:
        return page[: submit_aio(False, descriptor, get_address(page), 4, 0)]
    return page[: os.readv(descriptor, [memoryview(page)[:4]])]


def run_in_new_process(function, *arguments):
    with concurrent.futures.ProcessPoolExecutor(1) as executor:
        return executor.submit(function, *arguments).result()


def expect_data_beside_fork(cluster, flags=0, uses_aio=False, has_overlay=False):
    (directory,) = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{directory}/file", b"data")
    client = cluster.start_client(["unshare", "--mount"])
    if has_overlay:
        merged = f"{cluster.directory}/merged"
        os.mkdir(merged)
        command = f"mount -t overlay -o lowerdir={merged}:{directory} overlay {merged}"
        if client.run_call(os.system, command) != 0:
            raise CaseSkipped("overlayfs is not available")
        directory = merged
    arguments = flags, uses_aio, cluster.node_process_ids["node"], not cluster.is_control
    buffer = client.run_call(run_in_new_process, read_beside_fork, f"{directory}/file", *arguments)
    expect_equal(buffer, b"data", "the buffer")


@register_case("plain", "direct", "overlay")
def check_synchronous_read(cluster, variant):
    flags = os.O_DIRECT if variant == "direct" else 0
    expect_data_beside_fork(cluster, flags, has_overlay=variant == "overlay")


@register_case(wrong_result=r"the buffer: b'\.\.\.\.'" if KERNEL_VERSION < (6, 9) else None)
def check_asynchronous_read(cluster):
    expect_data_beside_fork(cluster, uses_aio=True)


def read_with_gaps(path, offset, sizes):
    """Reads at the file position into buffers of `sizes`, each between two guard bytes."""
    buffers = [bytearray(b"." * (size + 2)) for size in sizes]
    descriptor = os.open(path, os.O_RDONLY)
    os.lseek(descriptor, offset, os.SEEK_SET)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        views = [memoryview(buffer)[1:-1] for buffer in buffers]
        executor.submit(os.readv, descriptor, views).result()
    return b"".join(buffers)


@register_case()
def check_store_changes_no_other_byte(cluster):
    """The read takes several requests, and ends within its last buffer."""
    (node,) = cluster.start_nodes("node", lease_seconds=20, prefix=["setarch", "--uname-2.6"])
    data, offset, sizes = os.urandom(3 << 20), 777, (5, 0, 1 << 20, 4097, 3 << 20)
    write_file(f"{node}/file", data)
    actual = cluster.start_client().run_call(read_with_gaps, f"{node}/file", offset, sizes)
    expected = b""
    for size in sizes:
        expected += b"." + data[offset : offset + size].ljust(size + 1, b".")
        offset += size
    expect_true(actual == expected, "the buffers or their guard bytes differ")
