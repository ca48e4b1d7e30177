"""A write that was submitted under a lock fails after the takeover, even if its process is dead."""

import ctypes
import fcntl
import os
import signal
import struct
import time

from harness import expect_equal, read_file, register_case, wait_until, write_file
from system_calls import (
    Mapping,
    invoke_optional_syscall,
    invoke_syscall,
    submit_io_uring,
)
from transfer_calls import write_data

BUFFER = ctypes.create_string_buffer(b"stale")
IORING_OP_WRITE = 23
IORING_OFF_SQES = 0x10000000


def lock_file(path, function_name):
    getattr(fcntl, function_name)(os.open(path, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)


def start_write(descriptor):
    """Submits BUFFER with io_uring, and does not wait for the completion."""
    parameters = ctypes.create_string_buffer(120)
    ring = invoke_optional_syscall("io_uring_setup", 1, parameters)
    entry = struct.pack(
        "=B3xiqQI", IORING_OP_WRITE, descriptor, 0, ctypes.addressof(BUFFER), 5
    )
    Mapping(ring, 64, offset=IORING_OFF_SQES).store_bytes(0, entry)
    [tail_offset] = struct.unpack_from("=I", parameters, 44)
    Mapping(ring).store_bytes(tail_offset, struct.pack("=I", 1))
    invoke_syscall("io_uring_enter", ring, 1, 0, 0, None, 0)


def run_holder(node, descriptor, variant):
    if variant == "inherited_descriptor" and os.fork() != 0:
        return
    try:
        lock_file(f"{node}/lock", "lockf" if variant == "lockf" else "flock")
        os.symlink(f"/proc/{os.getpid()}", "holder")
        wait_until(lambda: os.path.exists("paused"), "the node is paused")
        start_write(descriptor)
        # A worker of the ring sends the request, unless the signal comes first.
        time.sleep(1)
    finally:
        os.kill(os.getpid(), signal.SIGKILL)


@register_case("flock", "lockf", "inherited_descriptor")
def check_holder_is_killed_during_pause(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer")
    write_file(f"{peer}/data", b"older")
    os.chdir(cluster.directory)
    holder = cluster.start_client()
    holder.run_call(os.chdir, cluster.directory)
    descriptor = holder.run_call(os.open, f"{node}/data", os.O_WRONLY)
    # The first submission on a mount would block while the node is paused.
    holder.run_call(write_data, submit_io_uring, descriptor, b"first", 0)
    expect_equal(read_file(f"{peer}/data"), b"first", "the data before the pause")
    holder.start_call(run_holder, node, descriptor, variant)
    wait_until(lambda: os.path.exists("holder"), "the holder is ready")
    cluster.pause_until_takeover("node")
    write_file("paused", b"")
    wait_until(
        lambda: b"FDSize:\t0" in read_file("holder/status"), "the holder is exiting"
    )
    write_file(f"{peer}/data", b"newer", "r+b")
    cluster.resume_until_rejoin("node")
    # The killed process cannot report the completion, so a later write follows it.
    write_file(f"{node}/data", b"!", "ab")
    time.sleep(1)
    expect_equal(read_file(f"{peer}/data"), b"newer!", "the successor's data")
