"""A close can separate a node's joined range into more ranges than the lock list has room for."""

import fcntl
import os

from harness import expect_equal, expect_true, register_case
from lock_calls import set_byte_lock

LIST_CAPACITY = 186


def open_descriptors(cluster):
    """Returns two descriptors on one node and one on its peer."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    return [os.open(f"{root}/file", os.O_RDWR | os.O_CREAT) for root in (node, node, peer)]


@register_case()
def check_close_of_alternate_locks(cluster):
    first, second, peer = open_descriptors(cluster)
    outcomes = {set_byte_lock((first, second)[offset % 2], offset) for offset in range(400)}
    expect_equal(outcomes, {"ok"}, "400 adjacent locks")
    os.close(first)
    expect_equal(set_byte_lock(second, 1, fcntl.F_UNLCK), "ok", "the other holder's unlock")
    expect_equal(set_byte_lock(peer, 0), "ok", "the peer's lock of a released byte")
    expect_equal(set_byte_lock(peer, 399), "EAGAIN", "the peer's lock of a held byte")


@register_case(wrong_result="a released byte gives EAGAIN")
def check_release_in_full_list(cluster):
    first, second, peer = open_descriptors(cluster)
    for offset in range(3):
        assert set_byte_lock((first, second)[offset % 2], offset) == "ok"
    for index in range(1, LIST_CAPACITY):
        if set_byte_lock(peer, 10 * index) != "ok":
            raise RuntimeError(f"the lock list is full at {index} entries")
    assert set_byte_lock(second, 1, fcntl.F_UNLCK) == "ok"
    expect_true(set_byte_lock(peer, 1) != "EAGAIN", "a released byte gives EAGAIN, not ENOLCK")
