"""A sync or close must not remove pages, which another filesystem's read may have pinned."""

import os

from foreign_reads import expect_stored_read
from harness import BackgroundCall, register_case
from system_calls import PAGE_SIZE


@register_case()
def check_read_beside_sync(cluster):
    # msync sends the same request.
    expect_stored_read(cluster, os.fdatasync)


def append_and_close_in_another_thread(descriptor):
    os.pwrite(descriptor, bytes(PAGE_SIZE), PAGE_SIZE)
    assert BackgroundCall(os.close, os.dup(descriptor)).receive_outcome() == "ok"


@register_case()
def check_read_beside_close(cluster):
    expect_stored_read(cluster, append_and_close_in_another_thread)
