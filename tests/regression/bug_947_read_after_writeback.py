"""A writeback that has ended before an asynchronous read must not fail it."""

import os

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from system_calls import Mapping, read_asynchronously, submit_aio


@register_case()
def check_read_succeeds(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    for name in ("source", "mapped"):
        write_file(f"{node}/{name}", b"data")
    source = os.open(f"{node}/source", os.O_RDONLY | os.O_DIRECT)
    Mapping(os.open(f"{node}/mapped", os.O_RDWR)).store_bytes(0, b"DATA")
    assert read_file(f"{peer}/mapped") == b"DATA"
    expect_equal(get_outcome(read_asynchronously, submit_aio, source, 4, 0), b"data", "the read")
