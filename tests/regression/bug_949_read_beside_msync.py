"""A writeback that removes no page must not fail asynchronous reads."""

import functools
import mmap
import os

from harness import expect_equal, get_outcome, register_case, write_file
from system_calls import PAGE_SIZE, Mapping, read_asynchronously, submit_aio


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


@register_case()
def check_read_beside_many_page_reads(cluster):
    """They must not displace the writeback from the node's log, as those of a huge read did."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    size = 5000 * PAGE_SIZE
    for name in ("mapped", "sparse"):
        write_file(f"{node}/{name}", b"data")
    os.truncate(f"{node}/sparse", size)
    write_file(f"{peer}/source", b"data")
    source = os.open(f"{node}/source", os.O_RDONLY)
    mapping = Mapping(os.open(f"{node}/mapped", os.O_RDWR))
    mapping.store_bytes(0, b"DATA")
    sparse = mmap.mmap(os.open(f"{node}/sparse", os.O_RDONLY), size, prot=mmap.PROT_READ)
    sparse.madvise(mmap.MADV_RANDOM)
    cluster.inject_fault("--sectors", os.fstat(source).st_ino * 8, "--stall")

    def use_mappings(_):
        mapping.sync_pages()
        assert not any(sparse[PAGE_SIZE::PAGE_SIZE])
        cluster.clear_faults()

    submit = functools.partial(submit_aio, on_submission=use_mappings)
    outcome = get_outcome(read_asynchronously, submit, source, 4, 0)
    expect_equal(outcome, b"data", "the result of the read")
