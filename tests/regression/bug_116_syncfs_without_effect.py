"""sync and syncfs committed nothing where the kernel sends no SYNCFS."""

import functools
import mmap
import os
import signal

from harness import expect_equal, read_file, register_case, write_file
from system_calls import Mapping, libc, raise_on_failure
from transfer_calls import NO_PTRACE_PREFIX
from unprivileged_mounts import RESTRICTION_PREFIXES, mount_restricted_node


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


@register_case()
def check_write_without_loop_device(cluster):
    (peer,) = cluster.start_nodes("peer", lease_seconds=10)
    path = f"{mount_restricted_node(cluster, 'writer', 'loop_device')}/file"
    cluster.inject_fault("--initiator", "writer", "--latency", "50ms")
    expect_durable_after_sync(cluster, peer, path, "write", call_syncfs)


def load_mapping(descriptor, flags):
    with mmap.mmap(descriptor, 0, flags) as mapping:
        return mapping[:]


@register_case(*RESTRICTION_PREFIXES)
def check_shared_mapping_is_refused(cluster, variant):
    """Also for bugs 111 and 907."""
    cluster.create_volume(lease_seconds=20)
    path = f"{mount_restricted_node(cluster, 'node', variant)}/file"
    client = cluster.start_client(NO_PTRACE_PREFIX if variant == "sys_ptrace" else ())
    client.run_call(write_file, path, b"data")
    descriptor = client.run_call(os.open, path, os.O_RDWR)
    expect_equal(client.get_outcome(load_mapping, descriptor, mmap.MAP_SHARED), "ENODEV", "shared")
    expect_equal(client.get_outcome(load_mapping, descriptor, mmap.MAP_PRIVATE), b"data", "private")


@register_case(wrong_result=r"the contents after the crash: b'(first |\.{6})',", is_intermittent=True)
def check_store_without_loop_device(cluster):
    (peer,) = cluster.start_nodes("peer", lease_seconds=10)
    writer = mount_restricted_node(cluster, "writer", "loop_device", "allow_unsupported_host")
    cluster.inject_fault("--initiator", "writer", "--latency", "50ms")
    expect_durable_after_sync(cluster, peer, f"{writer}/file", "store", call_syncfs)
