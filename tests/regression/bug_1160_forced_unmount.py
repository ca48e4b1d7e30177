"""After `umount --force` of a busy mount, its kernel must not answer from its caches."""

import os
import signal

from bug_601_pages_without_watchdog import expect_terminated_mapper
from direct_sendfile import require_direct_sendfile
from harness import expect_equal, expect_true, get_outcome, register_case, write_file
from system_calls import Mapping, libc


def abort_connection(mount_point):
    mnt_force = 1
    assert libc.umount2(os.fsencode(mount_point), mnt_force) != 0, "the mount is not busy"


def map_file(cluster, path):
    """Returns a client, its descriptor and its mapping, whose first page is cached."""
    client = cluster.start_client()
    descriptor = client.run_call(os.open, path, os.O_RDONLY)
    mapping = client.run_call(Mapping, descriptor, is_writable=False)
    assert client.run_call(Mapping.load_bytes, mapping, 0, 3) == b"old"
    return client, descriptor, mapping


def start_nodes_with_file(cluster, lease_seconds=20):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=lease_seconds)
    write_file(f"{peer}/file", b"old")
    return node, peer


@register_case("running", "paused")
def check_mapping(cluster, variant):
    node, peer = start_nodes_with_file(cluster, lease_seconds=10)
    client, _, mapping = map_file(cluster, f"{node}/file")
    if variant == "paused":
        cluster.signal_node("node", signal.SIGSTOP)
    abort_connection(node)
    if variant == "paused":
        cluster.wait_for_takeover("node")
    write_file(f"{peer}/file", b"new", "r+b")
    expect_equal(client.get_outcome(Mapping.load_bytes, mapping, 0, 3), "SIGBUS", "a load")


@register_case()
def check_system_calls(cluster):
    node, peer = start_nodes_with_file(cluster)
    descriptor = os.open(f"{node}/file", os.O_RDONLY)
    directory = os.open(node, os.O_RDONLY)
    copy = os.memfd_create("copy")
    assert os.sendfile(copy, descriptor, 0, 3) == 3
    abort_connection(node)
    write_file(f"{peer}/file", b"new", "r+b")
    expect_equal(get_outcome(os.stat, "file", dir_fd=directory), "ENOTCONN", "stat")
    expect_equal(get_outcome(os.fstat, descriptor), "ENOTCONN", "fstat")
    outcome = get_outcome(os.sendfile, copy, descriptor, 0, 3)
    expect_true(outcome in ("ENOTCONN", "EIO"), f"sendfile gives {outcome}")


@register_case()
def check_mapping_without_descriptor(cluster):
    node, peer = start_nodes_with_file(cluster)
    client, descriptor, mapping = map_file(cluster, f"{node}/file")
    client.run_call(os.close, descriptor)
    abort_connection(node)
    write_file(f"{peer}/file", b"new", "r+b")
    expect_terminated_mapper(cluster, client, mapping)


@register_case()
def check_end_of_file(cluster):
    node, peer = start_nodes_with_file(cluster)
    require_direct_sendfile(cluster)
    descriptor = os.open(f"{node}/file", os.O_RDONLY)
    abort_connection(node)
    write_file(f"{peer}/file", b"new", "ab")
    outcome = get_outcome(os.sendfile, os.memfd_create("copy"), descriptor, 3, 3)
    expect_true(outcome != 0, "sendfile reports the end of the file before a synced append")


@register_case()
def check_mapping_with_write_only_descriptor(cluster):
    node, peer = start_nodes_with_file(cluster)
    client, descriptor, mapping = map_file(cluster, f"{node}/file")
    client.run_call(os.open, f"{node}/file", os.O_WRONLY)
    client.run_call(os.close, descriptor)
    client.run_call(Mapping.load_bytes, mapping, 0, 3)
    abort_connection(node)
    write_file(f"{peer}/file", b"new", "r+b")
    expect_terminated_mapper(cluster, client, mapping)
