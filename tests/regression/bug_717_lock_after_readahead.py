"""A page read without a mapping widens the node's exclusive locks to the whole file."""

import os
import time

from harness import expect_equal, register_case, write_file
from lock_calls import set_byte_lock


@register_case(wrong_result="the peer's lock: 'EAGAIN',")
def check_peer_locks_other_byte(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{node}/file", b"data")
    first, second = (os.open(f"{root}/file", os.O_RDWR) for root in (node, peer))
    if not cluster.is_control:
        os.posix_fadvise(first, 0, 0, os.POSIX_FADV_WILLNEED)
    time.sleep(1)
    assert set_byte_lock(first, 0) == "ok"
    expect_equal(set_byte_lock(second, 1), "ok", "the peer's lock")
