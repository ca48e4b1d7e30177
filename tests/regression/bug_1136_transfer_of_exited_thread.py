"""A lost lock also fails an asynchronous transfer whose thread has exited."""

import ctypes
import errno
import fcntl
import os
import signal
import struct

from harness import (
    BackgroundCall,
    expect_equal,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from lock_calls import open_locked_file, revoke_locks
from system_calls import invoke_optional_syscall, invoke_syscall


def transfer_from_exiting_thread(descriptor, is_write):
    """Returns the result of an AIO transfer of 5 bytes, or its negative errno."""
    context = ctypes.c_ulong(0)
    invoke_optional_syscall("io_setup", 1, ctypes.byref(context))
    buffer = ctypes.create_string_buffer(b"stale")
    fields = (int(is_write), 0, descriptor, ctypes.addressof(buffer), 5)
    control_block = ctypes.create_string_buffer(struct.pack("=16xHhIQQ24x", *fields))
    pointer = ctypes.c_void_p(ctypes.addressof(control_block))
    submission = BackgroundCall(invoke_syscall, "io_submit", context, 1, ctypes.byref(pointer))
    assert submission.receive_outcome() == 1
    wait_until(lambda: not os.path.exists(f"/proc/{submission.native_id}"), "the thread has exited")
    write_file("submitted", b"")
    event = ctypes.create_string_buffer(32)
    invoke_syscall("io_getevents", context, 1, 1, event, None)
    return struct.unpack("=QQqq", event.raw)[2]


def run_writer(node, variant):
    """Returns the errno of the write, or 0."""
    descriptor = os.open(f"{node}/data", os.O_WRONLY)
    if variant == "inherited_descriptor" and os.fork() != 0:
        return os.waitstatus_to_exitcode(os.wait()[1])
    if variant != "other_process":
        open_locked_file(f"{node}/own_lock")
    write_file("ready", b"")
    wait_until(lambda: os.path.exists("paused"), "the node is paused")
    error_number = max(0, -transfer_from_exiting_thread(descriptor, is_write=True))
    if variant == "inherited_descriptor":
        os._exit(error_number)
    return error_number


def start_client_in_case_directory(cluster):
    os.chdir(cluster.directory)
    client = cluster.start_client()
    client.run_call(os.chdir, cluster.directory)
    return client


@register_case("own_descriptor", "inherited_descriptor", "other_process")
def check_write_in_flight_at_takeover(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer")
    write_file(f"{peer}/data", b"older")
    cluster.start_client().run_call(open_locked_file, f"{node}/other_lock")
    writer = start_client_in_case_directory(cluster)
    writer.start_call(run_writer, node, variant)
    wait_until(lambda: os.path.exists("ready"), "the writer is ready")
    cluster.pause_until_takeover("node")
    write_file("paused", b"")
    wait_until(lambda: os.path.exists("submitted"), "the write is in flight")
    write_file(f"{peer}/data", b"newer", "r+b")
    cluster.resume_until_rejoin("node")
    expected = (0, b"stale") if variant == "other_process" else (errno.EIO, b"newer")
    expect_equal((writer.receive_outcome(), read_file(f"{peer}/data")), expected, "errno and data")


@register_case()
def check_read_after_lost_range_lock(cluster):
    node, _ = cluster.start_nodes("node", "peer")
    write_file(f"{node}/data", b"older")
    reader = start_client_in_case_directory(cluster)
    lock_descriptor = reader.run_call(os.open, f"{node}/data", os.O_RDONLY)
    reader.run_call(fcntl.lockf, lock_descriptor, fcntl.LOCK_SH)
    revoke_locks(cluster, "node")
    descriptor = reader.run_call(os.open, f"{node}/data", os.O_RDONLY)
    cluster.signal_node("node", signal.SIGSTOP)
    reader.start_call(transfer_from_exiting_thread, descriptor, is_write=False)
    wait_until(lambda: os.path.exists("submitted"), "the read is in flight")
    cluster.resume_until_rejoin("node")
    expect_equal(reader.receive_outcome(), -errno.ENOLCK, "the result of the read")
