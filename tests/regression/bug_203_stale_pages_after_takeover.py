"""The watchdog must reach every page of a stopped node."""

import os
import time

from harness import expect_true, register_case, write_file
from system_calls import PAGE_SIZE, Mapping

PAGE_COUNT = 3000
SIZE = PAGE_COUNT * PAGE_SIZE


def expect_no_stale_page(cluster, prepare_node):
    """`prepare_node` runs when the last page of the file is cached."""
    node, peer = map(cluster.get_mount_point, ["node", "peer"])
    write_file(f"{peer}/file", b"A" * SIZE)
    mapping = Mapping(os.open(f"{node}/file", os.O_RDWR), SIZE)
    client = cluster.start_client()
    descriptor = client.run_call(os.open, f"{node}/file", os.O_RDWR)
    client_mapping = client.run_call(Mapping, descriptor, SIZE)
    assert mapping.load_bytes(0, SIZE) == b"A" * SIZE
    prepare_node(mapping)
    cluster.pause_until_takeover("node")
    write_file(f"{peer}/file", b"B" * SIZE, "r+b")
    # With this lease period, the watchdog's margin is too short for a loaded machine.
    time.sleep(3)
    client.start_call(Mapping.load_bytes, client_mapping, SIZE - 1, 1)
    outcome = client.receive_outcome(2)
    expect_true(outcome in ("BLOCKED", "SIGBUS"), f"the load gives {outcome}")


@register_case()
def check_page_behind_dirty_pages(cluster):
    def store_to_even_pages(mapping):
        for offset in range(0, SIZE, 2 * PAGE_SIZE):
            mapping.store_bytes(offset, b"S")

    cluster.start_nodes("node", "peer", lease_seconds=8)
    expect_no_stale_page(cluster, store_to_even_pages)


@register_case()
def check_page_after_many_files(cluster):
    cluster.start_nodes("peer", lease_seconds=8)
    # The address space has no room for a default stack per file.
    node = cluster.mount_node("node", prefix=["prlimit", f"--as={4 << 30}"])
    for index in range(700):
        write_file(f"{node}/{index}", b"tile")
        Mapping(os.open(f"{node}/{index}", os.O_RDONLY), is_writable=False).load_bytes(0, 1)
    expect_no_stale_page(cluster, lambda _mapping: None)
