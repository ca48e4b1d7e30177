"""A peer's kernel must have the new size when an append returns."""

import os

from harness import expect_equal, register_case, write_file
from system_calls import (
    PAGE_SIZE,
    Mapping,
    read_asynchronously,
    submit_aio,
    submit_io_uring,
)


def read_second_page(descriptor, method):
    if method == "mapping":
        return Mapping(descriptor, 2 * PAGE_SIZE, is_writable=False).load_bytes(PAGE_SIZE, 3)
    if method == "sendfile":
        read_end, write_end = os.pipe()
        return os.read(read_end, os.sendfile(write_end, descriptor, PAGE_SIZE, 3))
    submit = submit_aio if method == "aio" else submit_io_uring
    return read_asynchronously(submit, descriptor, 3, PAGE_SIZE)


@register_case("mapping", "sendfile", "aio", "io_uring")
def check_read_after_unsynced_append(cluster, variant):
    writer, reader = cluster.start_nodes("writer", "reader", lease_seconds=20)
    write_file(f"{writer}/file", bytes(PAGE_SIZE))
    client = cluster.start_client()
    descriptor = client.run_call(os.open, f"{reader}/file", os.O_RDONLY)
    os.write(os.open(f"{writer}/file", os.O_WRONLY | os.O_APPEND), b"new")
    expect_equal(client.get_outcome(read_second_page, descriptor, variant), b"new", "the data")
