"""sync and syncfs committed nothing where the kernel sends no SYNCFS."""

import functools
import os
import signal

from harness import expect_equal, read_file, register_case, write_file
from system_calls import Mapping, libc, raise_on_failure


def expect_durable_after_sync(cluster, peer, path, variant, sync_mount):
    """`path` is the file on the node "writer", and `sync_mount` takes a descriptor of it."""
    write_file(f"{peer}/file", b"......")
    descriptor = os.open(path, os.O_RDWR)
    if variant == "store":
        write_data = functools.partial(Mapping(descriptor).store_bytes, 0)
    else:

        def write_data(data):
            os.pwrite(descriptor, data, 0)

    for data in (b"first ", b"second"):
        write_data(data)
        sync_mount(descriptor)
    cluster.signal_node("writer", signal.SIGKILL)
    cluster.wait_for_takeover("writer")
    expect_equal(read_file(f"{peer}/file"), b"second", "the contents after the crash")


def call_syncfs(descriptor):
    raise_on_failure(libc.syncfs(descriptor))


def flush_loop_device(descriptor):
    """Makes the last step of syncfs, which is its only effective one on a kernel without SYNCFS."""
    os.fsync(os.open(f"/dev/loop{os.minor(os.fstat(descriptor).st_dev)}", os.O_RDONLY))


@register_case("write", "store")
def check_syncfs(cluster, variant):
    """Shows the bug on Linux 6.1 and 6.12; see tests/coherence/run_in_guest.sh."""
    peer, writer = cluster.start_nodes("peer", "writer", lease_seconds=10)
    expect_durable_after_sync(cluster, peer, f"{writer}/file", variant, call_syncfs)


@register_case("write", "store")
def check_flush_of_loop_device(cluster, variant):
    (peer,) = cluster.start_nodes("peer", lease_seconds=10)
    writer = cluster.mount_node("writer", prefix=["setarch", "--uname-2.6"])
    expect_durable_after_sync(cluster, peer, f"{writer}/file", variant, flush_loop_device)


@register_case("umount", "sigterm")
def check_stop_with_sync_trigger(cluster, variant):
    (peer,) = cluster.start_nodes("peer", lease_seconds=20)
    writer = cluster.mount_node("writer", prefix=["setarch", "--uname-2.6"])
    write_file(f"{writer}/file", b"data")
    if variant == "umount":
        cluster.run_command("umount", writer).check_returncode()
    else:
        cluster.signal_node("writer", signal.SIGTERM)
    expect_equal(cluster.wait_for_exit(cluster.node_process_ids["writer"]), 0, "the exit code")
    expect_equal(cluster.list_slot_states("writer"), [], "the node's slots")
    expect_equal(read_file(f"{peer}/file"), b"data", "the contents")


def check_without_loop_device(cluster, variant):
    """The mount has the type fuse.diskbound, like one without root."""
    (peer,) = cluster.start_nodes("peer", lease_seconds=10)
    script = 'mount --bind /dev/null /dev/loop-control && exec "$@"'
    writer = cluster.mount_node("writer", prefix=["unshare", "--mount", "sh", "-c", script, "sh"])
    path = f"/proc/{cluster.node_process_ids['writer']}/root{writer}/file"
    cluster.inject_fault("--initiator", "writer", "--latency", "50ms")
    expect_durable_after_sync(cluster, peer, path, variant, call_syncfs)


@register_case()
def check_write_without_loop_device(cluster):
    check_without_loop_device(cluster, "write")


@register_case(
    wrong_result=r"the contents after the crash: b'(\.{6}|first )',", is_intermittent=True
)
def check_store_without_loop_device(cluster):
    check_without_loop_device(cluster, "store")
