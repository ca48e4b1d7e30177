"""A loop device, which writes from a kernel thread, does not write for a lost lock's holder."""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from lock_calls import open_locked_file, revoke_locks
from system_calls import MIB, PAGE_SIZE

BLKZEROOUT = 0x127F


@contextlib.contextmanager
def open_loop_device(cluster, path, client=None):
    """Yields a descriptor. A child of `client`, or else of a new client, attaches the device."""
    command = ["losetup", "--find", "--show", path]
    client = client or cluster.start_client()
    device = client.run_call(subprocess.check_output, command, text=True).strip()
    descriptor = os.open(device, os.O_RDWR)
    try:
        # Takes effect at the last close.
        cluster.run_command("losetup", "--detach", device).check_returncode()
        yield descriptor
    finally:
        os.close(descriptor)


def write_block(descriptor, data):
    os.pwrite(descriptor, data.ljust(PAGE_SIZE), 0)
    os.fsync(descriptor)


def zero_block(descriptor):
    fcntl.ioctl(descriptor, BLKZEROOUT, struct.pack("QQ", 0, PAGE_SIZE))


def start_nodes_with_image(cluster):
    root, peer = cluster.start_nodes("node", "peer")
    write_file(f"{peer}/image", b"older".ljust(MIB))
    return root, peer


@register_case("open_lock", "closed_lock", "killed_holder")
def check_attached_device_is_refused(cluster, variant):
    root, peer = start_nodes_with_image(cluster)
    holder = cluster.start_client()
    with open_loop_device(cluster, f"{root}/image") as device:
        lock = holder.run_call(open_locked_file, f"{root}/lock")
        cluster.pause_until_takeover("node")
        if variant == "killed_holder":
            holder.send_signal(signal.SIGKILL)
        cluster.resume_until_rejoin("node")
        write_file(f"{peer}/image", b"newer", "r+b")
        if variant == "closed_lock":
            holder.get_outcome(os.close, lock)
        expect_equal(get_outcome(write_block, device, b"stale"), "EIO", "the write")
        expect_equal(get_outcome(zero_block, device), "EIO", "BLKZEROOUT")
    expect_equal(read_file(f"{peer}/image")[:5], b"newer", "the image")


@register_case()
def check_device_that_holder_attaches_later_is_refused(cluster):
    root, peer = start_nodes_with_image(cluster)
    holder = cluster.start_client()
    lock = holder.run_call(open_locked_file, f"{root}/lock")
    revoke_locks(cluster, "node")
    with open_loop_device(cluster, f"{root}/image", holder) as device:
        holder.get_outcome(os.close, lock)
        expect_equal(get_outcome(write_block, device, b"stale"), "EIO", "the write")
    expect_equal(read_file(f"{peer}/image")[:5], b"older", "the image")


@register_case()
def check_device_attached_after_the_loss_works(cluster):
    root, peer = start_nodes_with_image(cluster)
    cluster.start_client().run_call(open_locked_file, f"{root}/lock")
    revoke_locks(cluster, "node")
    with open_loop_device(cluster, f"{root}/image") as device:
        expect_equal(get_outcome(write_block, device, b"newer"), "ok", "the write")
    expect_equal(read_file(f"{peer}/image")[:5], b"newer", "the image")


@register_case()
def check_device_survives_takeover_without_locks(cluster):
    root, peer = start_nodes_with_image(cluster)
    with open_loop_device(cluster, f"{root}/image") as device:
        revoke_locks(cluster, "node")
        expect_equal(get_outcome(write_block, device, b"newer"), "ok", "the write")
    expect_equal(read_file(f"{peer}/image")[:5], b"newer", "the image")
