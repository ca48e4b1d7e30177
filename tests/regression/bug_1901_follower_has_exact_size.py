"""Calls that read the kernel's size without a request see a peer's unsynced appends (also 1902)."""

import ctypes
import os
import struct

from bug_1016_lookup_during_write import AT_STATX_DONT_SYNC, STATX_SIZE
from bug_1521_followers import append_records, get_available_size
from harness import expect_equal, register_case, write_file
from system_calls import libc, raise_on_failure

AT_EMPTY_PATH = 0x1000


def query_cached_descriptor_size(descriptor):
    status = ctypes.create_string_buffer(256)
    flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC
    raise_on_failure(libc.statx(descriptor, b"", flags, STATX_SIZE, status))
    return struct.unpack_from("Q", status, 40)[0]


def expect_exact_sizes(cluster, variant, mount_options=""):
    writer, reader = cluster.start_nodes(
        "writer", "reader", mount_options=mount_options, lease_seconds=20
    )
    write_file(f"{writer}/file", b"")
    source = os.open(f"{reader}/file", os.O_RDONLY)
    target = os.open(f"{writer}/file", os.O_WRONLY | os.O_APPEND)
    query_size = get_available_size if variant == "fionread" else query_cached_descriptor_size
    for _ in range(3):
        size = append_records(target)
        expect_equal(query_size(source), size, "the size")


@register_case("fionread", "statx")
def check_size_after_unsynced_appends(cluster, variant):
    expect_exact_sizes(cluster, variant)


# The follower suspends its size in the background, and resumes it after a few seconds.
@register_case("fionread", "statx", wrong_result=r"the size: -?\d+,", is_intermittent=True)
def check_size_with_suspension(cluster, variant):
    expect_exact_sizes(cluster, variant, "" if cluster.is_control else "size_suspension=on")
