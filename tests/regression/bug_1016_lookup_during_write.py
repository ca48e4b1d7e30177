"""A reply that changes the kernel's size makes its thread zero the last page at a later time."""

import ctypes
import os
import signal
import struct

from bug_1051_zeros_beside_append import RECORD, append_from_mapping, is_in_append
from harness import expect_equal, read_file, register_case, wait_until, write_file
from system_calls import libc, raise_on_failure

AT_EMPTY_PATH = 0x1000
AT_STATX_DONT_SYNC = 0x4000
STATX_SIZE = 0x200


def get_cached_size(descriptor):
    status = ctypes.create_string_buffer(256)
    flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC
    raise_on_failure(libc.statx(descriptor, b"", flags, STATX_SIZE, status))
    return struct.unpack_from("=Q", status, 40)[0]


@register_case("lookup", "permission_check", "fstat")
def check_size_between_parts_of_write(cluster, variant):
    local, source = cluster.start_nodes("local", "source", lease_seconds=20)
    write_file(f"{source}/record", RECORD)
    write_file(f"{local}/log", b"old")
    descriptor = os.open(f"{local}/log", os.O_RDONLY)
    writer = cluster.start_client()
    # One request holds at most 256 buffers.
    writer.start_call(
        append_from_mapping,
        writer.run_call(os.open, f"{local}/log", os.O_WRONLY | os.O_APPEND),
        writer.run_call(os.open, f"{source}/record", os.O_RDONLY),
        cluster.node_process_ids["source"],
        prefix=[b"x"] * 256,
    )
    wait_until(lambda: is_in_append(writer.process_id), "the append has started")
    # A read raises the kernel's size until the writer has blocked on the second part's page.
    status_path = f"/proc/{writer.process_id}/status"
    wait_until(lambda: b"State:\tD" in read_file(status_path), "the writer waits for its page")
    wait_until(lambda: os.pread(descriptor, 1, 3), "the first part is written")
    if variant == "lookup":
        os.open(f"{local}/log", os.O_PATH)
    elif variant == "permission_check":
        assert os.access(f"{local}/log", os.R_OK)
    else:
        os.fstat(descriptor)
    size = get_cached_size(descriptor)
    cluster.signal_node("source", signal.SIGCONT)
    assert writer.receive_outcome() == 256 + len(RECORD)
    expect_equal(size, 3, "the kernel's size during the write")


@register_case()
def check_size_of_file_without_readable_handle(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{peer}/log", b"old")
    descriptor = os.open(f"{node}/log", os.O_PATH)
    write_file(f"{peer}/log", b"er", "ab")
    os.open(f"{node}/log", os.O_PATH)
    expect_equal(get_cached_size(descriptor), 5, "the kernel's size after a lookup")
    expect_equal(os.stat(f"{node}/log").st_size, 5, "st_size after the append")
    os.truncate(f"{peer}/log", 1)
    expect_equal(os.stat(f"{node}/log").st_size, 1, "st_size after the truncation")
    expect_equal(read_file(f"{node}/log"), b"o", "the contents")
