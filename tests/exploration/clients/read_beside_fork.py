#!/usr/bin/env python3
"""Reads through each interface while another thread forks, and checks the buffer and its guards."""

import collections
import concurrent.futures
import ctypes
import functools
import importlib
import mmap
import os
import random
import signal
import sys
import time

sys.dont_write_bytecode = True

from run_load import run_case

# isort: split
from harness import expect_equal, get_outcome, write_file
from system_calls import get_address, libc, submit_aio, submit_io_uring

FILE_SIZE = 3 << 20
GUARD_SIZE = 100
INTERFACES = ("read", "pread", "readv", "preadv", "aio", "io_uring", "io_uring_worker")


def read_into(interface, descriptor, buffer, size, offset):
    address = get_address(buffer) + GUARD_SIZE
    middle = GUARD_SIZE + size // 3
    parts = [
        memoryview(buffer)[GUARD_SIZE:middle],
        memoryview(buffer)[middle : GUARD_SIZE + size],
    ]
    if interface == "read":
        return libc.read(descriptor, ctypes.c_void_p(address), size)
    if interface == "pread":
        return libc.pread(
            descriptor, ctypes.c_void_p(address), size, ctypes.c_long(offset)
        )
    if interface == "readv":
        return os.readv(descriptor, parts)
    if interface == "preadv":
        return os.preadv(descriptor, parts, offset)
    if interface == "aio":
        return submit_aio(False, descriptor, address, size, offset)
    uses_worker = interface == "io_uring_worker"
    return submit_io_uring(
        False, descriptor, address, size, offset, uses_worker=uses_worker
    )


def check_read(executor, path, flags, interface, size, offset, node_process_id):
    """Forks while the node is paused, and stores to each page. Returns "ok" or a description."""
    buffer = mmap.mmap(-1, size + 2 * GUARD_SIZE, mmap.MAP_PRIVATE)
    buffer[:] = b"." * len(buffer)
    descriptor = os.open(path, os.O_RDONLY | flags)
    os.lseek(descriptor, offset, os.SEEK_SET)
    if node_process_id:
        os.kill(node_process_id, signal.SIGSTOP)
    future = executor.submit(
        get_outcome, read_into, interface, descriptor, buffer, size, offset
    )
    if node_process_id:
        time.sleep(0.15)
        if (child_id := os.fork()) == 0:
            os._exit(0)
        buffer[0] = buffer[-1] = ord(".")
        os.kill(node_process_id, signal.SIGCONT)
        os.waitpid(child_id, 0)
    count = future.result()
    os.close(descriptor)
    data = make_contents()[offset : offset + size]
    if count != len(data):
        return f"result {count}"
    expected = (b"." * GUARD_SIZE + data).ljust(len(buffer), b".")
    return "ok" if buffer[:] == expected else "WRONG DATA"


@functools.cache
def make_contents():
    return random.Random(1).randbytes(FILE_SIZE)


def check_reads(path, flags, node_process_id):
    ranges = [(300, 0), (70000, 5000), (FILE_SIZE, 777), (9000, FILE_SIZE - 10)]
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        return {
            interface: collections.Counter(
                check_read(
                    executor, path, flags, interface, *arguments, node_process_id
                )
                for arguments in ranges
            )
            for interface in INTERFACES
        }


def read_beside_fork(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=60)
    upper, work, merged = (
        f"{cluster.directory}/{name}" for name in ("upper", "work", "merged")
    )
    for directory in upper, work, merged, f"{node}/lower":
        os.mkdir(directory)
    write_file(f"{node}/lower/file", make_contents())
    options = f"lowerdir={node}/lower,upperdir={upper},workdir={work}"
    cluster.run_command(
        "mount", "-t", "overlay", "-o", options, "x", merged
    ).check_returncode()
    client, failure_count = cluster.start_client(), 0
    process_id = 0 if cluster.is_control else cluster.node_process_ids["node"]
    for directory in f"{node}/lower", merged:
        for flags in 0, os.O_DIRECT:
            results = client.run_call(
                check_reads, f"{directory}/file", flags, process_id
            )
            failures = {
                name: dict(counts)
                for name, counts in results.items()
                if set(counts) != {"ok"}
            }
            print(
                os.path.basename(directory), "O_DIRECT" if flags else "plain", failures
            )
            failure_count += len(failures)
    expect_equal(failure_count, 0, "the number of failed combinations")


if __name__ == "__main__":
    # The clients import the functions by their module name.
    run_case(importlib.import_module("read_beside_fork").read_beside_fork)
