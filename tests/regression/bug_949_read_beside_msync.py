"""msync must not fail the asynchronous reads of its process into other memory."""

import functools
import os

from harness import expect_equal, get_outcome, register_case, write_file
from system_calls import Mapping, read_asynchronously, submit_aio


@register_case()
def check_reads_succeed(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    for name in ("source", "mapped"):
        write_file(f"{node}/{name}", b"data")
    source = os.open(f"{node}/source", os.O_RDONLY | os.O_DIRECT)
    mapping = Mapping(os.open(f"{node}/mapped", os.O_RDWR))
    cluster.inject_fault("--sectors", os.fstat(source).st_ino * 8, "--latency", "100ms")
    outcomes = []
    for _ in range(10):
        mapping.store_bytes(0, b"DATA")
        submit = functools.partial(submit_aio, on_submission=lambda _: mapping.sync_pages())
        outcomes.append(get_outcome(read_asynchronously, submit, source, 4, 0))
    expect_equal(outcomes, [b"data"] * 10, "the results of the reads")
