"""The medium error of an asynchronous read must not fail the adjacent reads of its thread."""

import ctypes
import errno
import json
import mmap
import os
import struct

from harness import expect_equal, expect_true, read_file, register_case, write_file
from system_calls import MIB, get_address, invoke_optional_syscall, invoke_syscall


def submit_reads(descriptor, buffer, ranges):
    """Reads each (offset, size) into the same range of `buffer`. Returns the results."""
    context = ctypes.c_ulong(0)
    invoke_optional_syscall("io_setup", len(ranges), ctypes.byref(context))
    control_blocks = [
        ctypes.create_string_buffer(
            struct.pack(
                "=Q12xIQQq16x",
                index,
                descriptor,
                get_address(buffer) + offset,
                size,
                offset,
            )
        )
        for index, (offset, size) in enumerate(ranges)
    ]
    pointers = (ctypes.c_void_p * len(ranges))(*map(ctypes.addressof, control_blocks))
    invoke_syscall("io_submit", context, len(ranges), pointers)
    events = ctypes.create_string_buffer(32 * len(ranges))
    invoke_syscall("io_getevents", context, len(ranges), len(ranges), events, None)
    return [event[2] for event in sorted(struct.iter_unpack("=QQqq", events.raw))]


@register_case()
def check_adjacent_reads_succeed(cluster):
    trace = f"{cluster.directory}/trace"
    writer, reader = cluster.start_nodes(
        "writer", "reader", lease_seconds=20, server_arguments=("--trace", trace)
    )
    data = os.urandom(5 * MIB)
    write_file(f"{writer}/file", data[:MIB])
    commands = map(json.loads, read_file(trace).split(b"\n")[:-1])
    writes = [
        item
        for item in commands
        if item["kind"] == "write" and item["length"] >= MIB // 16
    ]
    with open(f"{writer}/file", "ab") as file:
        file.write(data[MIB:])
    cluster.inject_fault(
        "--kind", "read", "--sectors", writes[-1]["sector"] + 1, "--fail"
    )
    descriptor, buffer = (
        os.open(f"{reader}/file", os.O_RDONLY),
        mmap.mmap(-1, len(data)),
    )
    ranges = [(0, 2 * MIB), (2 * MIB, 2 * MIB), (4 * MIB, 4096)]
    expect_equal(
        submit_reads(descriptor, buffer, ranges),
        [-errno.EIO, 2 * MIB, 4096],
        "the results",
    )
    end = 4 * MIB + 4096
    expect_true(
        buffer[2 * MIB : end] == data[2 * MIB : end], "the reads have wrong data"
    )
