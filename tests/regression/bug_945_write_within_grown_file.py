"""A write within a file that has grown since its open must be neither appended nor refused."""

import ctypes
import os

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from system_calls import RWF_APPEND, libc, submit_aio
from transfer_calls import start_node_and_peer, write_data

GROWTH_CALLS = {
    "ftruncate": lambda descriptor, _: os.ftruncate(descriptor, 4),
    "fallocate": lambda descriptor, _: os.posix_fallocate(descriptor, 0, 4),
    "other_descriptor": lambda _, path: write_file(path, bytes(4), "r+b"),
}


@register_case("ftruncate", "other_descriptor")
def check_aio_write_before_equal_append(cluster, variant):
    node, peer = cluster.start_nodes(
        "node", "peer", lease_seconds=20, server_arguments=("--latency", "2ms")
    )
    for index in range(5):
        descriptor = os.open(f"{node}/{index}", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        GROWTH_CALLS[variant](descriptor, f"{peer}/{index}")
        os.fsync(descriptor)

        def append_record(_event_descriptor, descriptor=descriptor):
            write_data(submit_aio, descriptor, b"AA", 0, flags=RWF_APPEND)

        call = (write_data, submit_aio, descriptor, b"AA", 0)
        expect_equal(get_outcome(*call, on_submission=append_record), 2, "the result of the write")
        expect_equal(read_file(f"{peer}/{index}"), b"AA\0\0AA", "the contents")


@register_case(*GROWTH_CALLS)
def check_pwrite_of_untraceable_caller(cluster, variant):
    node, _ = start_node_and_peer(cluster, "untraceable_caller")
    descriptor = os.open(f"{node}/file", os.O_WRONLY | os.O_CREAT)
    GROWTH_CALLS[variant](descriptor, f"{node}/file")
    expect_equal(libc.pwrite(descriptor, b"AA", 2, ctypes.c_long(0)), 2, "the result of pwrite")
