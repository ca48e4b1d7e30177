"""The ways to read and write whose arguments a node cannot take from the caller's registers."""

import contextlib
import ctypes
import functools
import os

from system_calls import (
    Mapping,
    get_address,
    libc,
    raise_on_failure,
    submit_aio,
    submit_io_uring,
)

# A node with this prefix can read neither the system call nor the memory of a caller.
NO_PTRACE_PREFIX = ("setpriv", "--bounding-set=-sys_ptrace")


def transfer_synchronously(is_write, descriptor, address, size, offset, flags=0):
    """Calls pwritev2 or preadv2, with the parameters of submit_aio."""
    vector = (ctypes.c_size_t * 2)(address, size)
    function = libc.pwritev2 if is_write else libc.preadv2
    return raise_on_failure(function(descriptor, vector, 1, ctypes.c_long(offset), flags))


SUBMITTERS = {
    "aio": submit_aio,
    "io_uring": submit_io_uring,
    "io_uring_worker": functools.partial(submit_io_uring, uses_worker=True),
    "untraceable_caller": transfer_synchronously,
}


def start_node_and_peer(cluster, variant):
    """Returns both mount points. For "untraceable_caller", the node lacks CAP_SYS_PTRACE."""
    [peer] = cluster.start_nodes("peer", lease_seconds=20)
    if variant == "untraceable_caller":
        return cluster.mount_node("node", "allow_unsupported_host", NO_PTRACE_PREFIX), peer
    return cluster.mount_node("node"), peer


def map_first_page(path):
    return Mapping(os.open(path, os.O_RDONLY), is_writable=False).address


def write_data(submit, descriptor, data, offset, **options):
    buffer = bytearray(data)
    return submit(True, descriptor, get_address(buffer), len(data), offset, **options)


def retry_after_eintr(function, *arguments, **keywords):
    for _ in range(1000):
        with contextlib.suppress(InterruptedError):
            return function(*arguments, **keywords)
    return function(*arguments, **keywords)
