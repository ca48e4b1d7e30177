"""Callers whose memory cannot be read must not delay the inspection of other callers."""

import ctypes
import mmap
import os
import signal
import time

from harness import expect_equal, register_case, write_file
from moved_directories import move_job, start_job_queue
from system_calls import PAGE_SIZE, libc, raise_on_failure

MAP_FIXED = 0x10
# The size of the node's WorkerPool.
WORKER_COUNT = 4


def store_name_before_mapping(name, mapped_path):
    """Returns the address of `name`, which an unread page of the file `mapped_path` follows."""
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    end = raise_on_failure(libc.mmap(None, 2 * PAGE_SIZE, protection, flags, -1, 0)) + PAGE_SIZE
    file = os.open(mapped_path, os.O_RDONLY)
    raise_on_failure(libc.mmap(end, PAGE_SIZE, protection, mmap.MAP_PRIVATE | MAP_FIXED, file, 0))
    return ctypes.memmove(end - PAGE_SIZE // 2, name, len(name))


def open_name(directory, address):
    libc.openat(directory, ctypes.c_void_p(address), os.O_RDONLY)


@register_case()
def check_other_caller_proceeds(cluster):
    node, peer = start_job_queue(cluster)
    paused = cluster.mount_node("paused")
    write_file(f"{peer}/mapped", bytes(PAGE_SIZE))
    # A blocked inspection would take 5 s for each of these directories.
    deep_path = node + "/directory" * 8
    os.makedirs(deep_path)
    bystander = cluster.start_client()
    calls = []
    for client in [cluster.start_client() for _ in range(WORKER_COUNT)]:
        directory = client.run_call(os.open, f"{node}/queued/job", os.O_PATH)
        address = client.run_call(store_name_before_mapping, b"name", f"{paused}/mapped")
        calls.append((client, directory, address))
    move_job(peer)
    cluster.signal_node("paused", signal.SIGSTOP)
    for client, directory, address in calls:
        client.start_call(open_name, directory, address)
    time.sleep(1)
    bystander.start_call(os.listdir, deep_path)
    expect_equal(bystander.receive_outcome(30), [], "the listing")
