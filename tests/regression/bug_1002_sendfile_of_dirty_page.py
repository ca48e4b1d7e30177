"""sendfile takes no page lock, so it reads a dirty page whose invalidation is blocked."""

import os
import time

from harness import BackgroundCall, expect_true, register_case, write_file
from system_calls import Mapping, read_with_sendfile


@register_case(is_open=True)
def check_sendfile_after_takeover(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=8)
    write_file(f"{peer}/file", b"old")
    descriptor = os.open(f"{node}/file", os.O_RDWR)
    Mapping(descriptor).store_bytes(0, b"OLD")
    cluster.pause_until_takeover("node")
    write_file(f"{peer}/file", b"new", "r+b")
    # With this lease period, the watchdog's margin is too short for a loaded machine.
    time.sleep(3)
    outcome = BackgroundCall(read_with_sendfile, None, descriptor).receive_outcome(2)
    expect_true(isinstance(outcome, str), f"sendfile gives {outcome}")
