"""A successful read into a shared mapping must reach the file, also if its buffer is unknown."""

import mmap
import os
import time

from harness import BackgroundCall, expect_equal, read_file, register_case, write_file
from system_calls import PAGE_SIZE, Mapping, get_address
from transfer_calls import SUBMITTERS, retry_after_eintr, start_node_and_peer

SIZE = 16 * PAGE_SIZE


def prepare_slow_read(cluster, variant):
    """Returns the descriptors of the source and the target, a dirty mapping, and the peer."""
    node, peer = start_node_and_peer(cluster, variant)
    write_file(f"{peer}/source", b"x" * SIZE)
    write_file(f"{peer}/target", bytes(SIZE))
    source = os.open(f"{node}/source", os.O_RDWR | os.O_DIRECT)
    target = os.open(f"{node}/target", os.O_RDWR)
    mapping = Mapping(target, SIZE)
    mapping.store_bytes(0, bytes(SIZE))
    cluster.inject_fault("--initiator", "node", "--kind", "read", "--latency", "500ms")
    return source, target, mapping, peer


@register_case(*SUBMITTERS)
def check_read_survives_second_mmap(cluster, variant):
    source, target, mapping, peer = prepare_slow_read(cluster, variant)
    call = BackgroundCall(
        retry_after_eintr, SUBMITTERS[variant], False, source, mapping.address, SIZE, 0
    )
    time.sleep(0.15)
    Mapping(target, SIZE)
    expect_equal(call.receive_outcome(), SIZE, "the result of the read")
    cluster.clear_faults()
    mapping.sync_pages()
    expect_equal(read_file(f"{peer}/target").count(b"x"), SIZE, "the number of stored bytes")


def expect_unrelated_read_succeeds(variant, source, concurrent_call):
    buffer = mmap.mmap(-1, SIZE)
    call = BackgroundCall(SUBMITTERS[variant], False, source, get_address(buffer), SIZE, 0)
    time.sleep(0.15)
    concurrent_call()
    expect_equal(call.receive_outcome(), SIZE, "the result of the read")


@register_case("aio", "io_uring", "untraceable_caller")
def check_msync_fails_no_unrelated_read(cluster, variant):
    source, _, mapping, _ = prepare_slow_read(cluster, variant)
    expect_unrelated_read_succeeds(variant, source, mapping.sync_pages)


@register_case("aio", wrong_result="the result of the read: 'EINTR',", is_intermittent=True)
def check_second_mmap_fails_no_unrelated_read(cluster, variant):
    source, target, _, _ = prepare_slow_read(cluster, variant)
    expect_unrelated_read_succeeds(variant, source, lambda: Mapping(target, SIZE))
