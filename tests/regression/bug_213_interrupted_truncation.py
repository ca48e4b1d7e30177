"""A truncation whose caller is killed after the commit must not leave the old pages."""

import os
import signal

from harness import expect_equal, read_file, register_case, wait_until, write_file
from system_calls import PAGE_SIZE, Mapping

SIZE = 2 * PAGE_SIZE


@register_case("clean", "dirty")
def check_store_restores_no_data(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{node}/file", b"A" * SIZE)
    os.open(f"{peer}/file", os.O_WRONLY | os.O_APPEND)
    descriptor = os.open(f"{node}/file", os.O_RDWR)
    mapping = Mapping(descriptor, SIZE)
    client = cluster.start_client()
    client_descriptor = client.run_call(os.open, f"{node}/file", os.O_WRONLY)
    assert mapping.load_bytes(0, SIZE) == b"A" * SIZE
    if variant == "dirty":
        mapping.store_bytes(PAGE_SIZE, b"D")
    # The peer takes several seconds to confirm the new size.
    cluster.inject_fault("--initiator", "peer", "--kind", "read", "--latency", "1500ms")
    client.start_call(os.ftruncate, client_descriptor, 0)
    wait_until(lambda: not os.pread(descriptor, 1, 0), "the truncation is committed")
    client.send_signal(signal.SIGKILL)
    assert client.receive_outcome() == "SIGKILL"
    cluster.clear_faults()
    os.pwrite(descriptor, b"B", SIZE)
    expect_equal(mapping.load_bytes(0, SIZE).count(b"A"), 0, "the old bytes in the mapping")
    mapping.store_bytes(0, b"S")
    mapping.sync_pages()
    expect_equal(read_file(f"{peer}/file").replace(b"\0", b""), b"SB", "the non-zero bytes")
