"""Writeback must not extend a file, even if the node cannot lower its kernel's size."""

import os

from harness import expect_equal, read_file, register_case, write_file
from system_calls import PAGE_SIZE, Mapping
from unprivileged_mounts import start_restricted_node_and_peer


@register_case()
def check_store_after_truncation(cluster):
    node, peer = start_restricted_node_and_peer(cluster, lease_seconds=20)
    write_file(f"{peer}/file", b"A" * 2 * PAGE_SIZE)
    descriptor = os.open(f"{node}/file", os.O_RDWR)
    mapping = Mapping(descriptor)
    os.close(descriptor)
    mapping.load_bytes(0, 1)
    os.truncate(f"{peer}/file", 3)
    mapping.store_bytes(0, b"S")
    mapping.sync_pages()
    expect_equal(read_file(f"{peer}/file"), b"SAA", "the contents")
