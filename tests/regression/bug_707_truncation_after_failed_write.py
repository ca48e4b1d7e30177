"""The kernel's own truncation after a failed asynchronous write must remove no data."""

import os

from harness import (
    BackgroundCall,
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    write_file,
)
from system_calls import PAGE_SIZE, UNMAPPED_ADDRESS, libc, submit_aio


@register_case("getxattr", "removexattr", "copy_file_range")
def check_failed_write_after_call(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{peer}/source", b"s")
    source = os.open(f"{node}/source", os.O_RDONLY)
    descriptor = os.open(f"{node}/file", os.O_WRONLY | os.O_CREAT)
    if variant != "copy_file_range":
        libc.fgetxattr(descriptor, b"security.capability", None, 0)
    else:
        os.copy_file_range(source, descriptor, 1)
    if variant == "removexattr":
        libc.fremovexattr(descriptor, b"security.capability")
    write_file(f"{peer}/file", b"synced", "r+b")
    assert (
        get_outcome(submit_aio, True, descriptor, UNMAPPED_ADDRESS, PAGE_SIZE, 0)
        == "EFAULT"
    )
    expect_equal(read_file(f"{peer}/file"), b"synced", "the contents")


def truncate_repeatedly(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC)
    for size in range(50):
        os.ftruncate(descriptor, size)
        os.posix_fallocate(descriptor, 0, 1)


def query_capabilities(descriptor):
    """Returns the results of queries for the size."""
    return {
        libc.fgetxattr(descriptor, b"security.capability", None, 0) for _ in range(500)
    }


@register_case()
def check_truncations_beside_queries(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    descriptor = os.open(f"{node}/file", os.O_RDWR | os.O_CREAT)
    calls = [BackgroundCall(truncate_repeatedly, f"{node}/file") for _ in range(3)]
    calls.append(BackgroundCall(query_capabilities, descriptor))
    expect_equal(
        [call.receive_outcome() for call in calls], ["ok"] * 3 + [{-1}], "the results"
    )


@register_case("O_WRONLY", "O_RDWR")
def check_truncation_to_outdated_size(cluster, variant):
    """The size of each truncation is the last one that the node has given its kernel."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    descriptor = os.open(f"{node}/file", getattr(os, variant) | os.O_CREAT)
    os.write(descriptor, b"old")
    for peer_data, expected in ((b"longer", b"lon"), (b"s", b"s\0\0"), (b"new", b"new")):
        write_file(f"{peer}/file", peer_data)
        os.ftruncate(descriptor, 3)
        expect_equal(read_file(f"{peer}/file"), expected, f"the contents after {peer_data}")


def append_records(path, count):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    for _ in range(count):
        os.write(descriptor, b"r")
        os.fsync(descriptor)


@register_case("O_WRONLY", "O_RDWR")
def check_failed_writes_beside_appends(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    descriptor = os.open(f"{node}/file", getattr(os, variant) | os.O_CREAT)
    appender = BackgroundCall(append_records, f"{peer}/file", 30)
    while (outcome := appender.receive_outcome(0.001)) == "BLOCKED":
        libc.fgetxattr(descriptor, b"security.capability", None, 0)
        libc.fremovexattr(descriptor, b"security.capability")
        arguments = (True, descriptor, UNMAPPED_ADDRESS, PAGE_SIZE, 0)
        assert get_outcome(submit_aio, *arguments) == "EFAULT"
    assert outcome == "ok", outcome
    expect_equal(read_file(f"{peer}/file"), b"r" * 30, "the contents")
