"""An invalidation removes a page that another mount's read has pinned as its buffer."""

import os
import time

from harness import BackgroundCall, expect_equal, read_file, register_case, write_file
from system_calls import PAGE_SIZE, Mapping
from transfer_calls import transfer_synchronously


@register_case(is_open=True)
def check_read_beside_second_mapping(cluster):
    node, other = cluster.start_nodes("node", "other", lease_seconds=20)
    write_file(f"{node}/source", b"x" * PAGE_SIZE)
    write_file(f"{node}/target", bytes(PAGE_SIZE))
    source, target = os.open(f"{other}/source", os.O_RDWR), os.open(f"{node}/target", os.O_RDWR)
    mapping = Mapping(target)
    mapping.store_bytes(0, bytes(PAGE_SIZE))
    cluster.inject_fault("--initiator", "other", "--kind", "read", "--latency", "1s")
    call = BackgroundCall(transfer_synchronously, False, source, mapping.address, PAGE_SIZE, 0)
    time.sleep(0.5)
    Mapping(target)
    assert call.receive_outcome() == PAGE_SIZE
    mapping.sync_pages()
    expect_equal(read_file(f"{node}/target").count(b"x"), PAGE_SIZE, "the stored byte count")
