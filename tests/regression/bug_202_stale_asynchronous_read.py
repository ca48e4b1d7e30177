"""An AIO read must not count as a part of the read in which its submitter waits."""

import functools
import os

from harness import expect_equal, register_case, write_file
from system_calls import PAGE_SIZE, read_asynchronously, submit_aio


@register_case("eventfd", "same_file")
def check_read_sees_synced_write(cluster, variant):
    node, peer = cluster.start_nodes(
        "node", "peer", lease_seconds=20, server_arguments=("--latency", "2ms")
    )
    write_file(f"{peer}/file", b"1" * 2 * PAGE_SIZE)
    descriptor, other = (os.open(f"{node}/file", os.O_RDONLY | os.O_DIRECT) for _ in range(2))

    def make_next_call(event_descriptor):
        os.read(event_descriptor if variant == "eventfd" else other, 2 * PAGE_SIZE)

    assert read_asynchronously(submit_aio, descriptor, PAGE_SIZE, 0) == b"1" * PAGE_SIZE
    write_file(f"{peer}/file", b"2" * 2 * PAGE_SIZE, "r+b")
    submit = functools.partial(submit_aio, on_submission=make_next_call)
    data = read_asynchronously(submit, descriptor, PAGE_SIZE, PAGE_SIZE)
    expect_equal(data.count(b"2"), PAGE_SIZE, "the number of new bytes")
