"""A slow read of another mount into a shared mapping."""

import os
import time

from harness import BackgroundCall, expect_equal, read_file, write_file
from system_calls import PAGE_SIZE, Mapping
from transfer_calls import transfer_synchronously


def expect_stored_read(cluster, use_target):
    """`use_target` gets the descriptor of the mapped file during the read."""
    node, other = cluster.start_nodes("node", "other", lease_seconds=20)
    write_file(f"{node}/source", b"x" * PAGE_SIZE)
    write_file(f"{node}/target", bytes(PAGE_SIZE))
    source, target = os.open(f"{other}/source", os.O_RDWR), os.open(f"{node}/target", os.O_RDWR)
    mapping = Mapping(target)
    mapping.store_bytes(0, bytes(PAGE_SIZE))
    cluster.inject_fault("--initiator", "other", "--kind", "read", "--latency", "1s")
    call = BackgroundCall(transfer_synchronously, False, source, mapping.address, PAGE_SIZE, 0)
    time.sleep(0.5)
    use_target(target)
    assert call.receive_outcome() == PAGE_SIZE
    mapping.sync_pages()
    expect_equal(read_file(f"{node}/target").count(b"x"), PAGE_SIZE, "the stored byte count")
