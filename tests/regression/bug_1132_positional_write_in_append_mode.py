"""An AIO write with RWF_NOAPPEND must complete, and keep its offset."""

import errno
import functools
import os

from framework import accept_errors
from harness import expect_equal, get_outcome, read_file, register_case, write_file
from system_calls import MIB, RWF_NOAPPEND, get_address, submit_aio, submit_io_uring
from transfer_calls import retry_after_eintr


def open_for_append(cluster, size):
    """Returns the path of a file of `size` dots, and a descriptor."""
    [node] = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", b"." * size)
    descriptor = os.open(f"{node}/file", os.O_WRONLY | os.O_APPEND | os.O_DIRECT)
    with accept_errors(errno.EOPNOTSUPP):
        os.pwritev(descriptor, [b"."], 0, RWF_NOAPPEND)
    return f"{node}/file", descriptor


def write_at_offset(descriptor, buffer, offset):
    arguments = (
        True,
        descriptor,
        get_address(buffer),
        len(buffer),
        offset,
        RWF_NOAPPEND,
    )
    outcome = get_outcome(functools.partial(retry_after_eintr, submit_aio, *arguments))
    expect_equal(outcome, len(buffer), "the result of the write")


@register_case()
def check_buffer_of_completed_append(cluster):
    path, descriptor = open_for_append(cluster, 4)
    buffer = bytearray(b"a")
    submit_io_uring(True, descriptor, get_address(buffer), 1, 0, keeps_ring=True)
    for offset, value in ((0, b"X"), (2, b"Y")):
        buffer[:] = value
        write_at_offset(descriptor, buffer, offset)
    expect_equal(read_file(path), b"X.Y.a", "the contents")


@register_case()
def check_write_in_several_parts(cluster):
    path, descriptor = open_for_append(cluster, 4 * MIB)
    write_at_offset(descriptor, bytearray(b"X" * 3 * MIB), 0)
    data = read_file(path)
    expect_equal(
        (data.count(b"X"), data.find(b"."), len(data)),
        (3 * MIB, 3 * MIB, 4 * MIB),
        "the count of X, its end and the size",
    )
