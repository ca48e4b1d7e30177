"""sendfile takes no page lock, so it reads a dirty page whose invalidation is blocked."""

import os
import signal
import time

from direct_sendfile import has_sendfile_warning, require_direct_sendfile
from harness import BackgroundCall, expect_equal, expect_true, register_case, write_file
from system_calls import Mapping, read_with_sendfile


@register_case()
def check_sendfile_after_takeover(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=8)
    require_direct_sendfile(cluster)
    write_file(f"{peer}/file", b"old")
    descriptor = os.open(f"{node}/file", os.O_RDWR)
    Mapping(descriptor).store_bytes(0, b"OLD")
    cluster.pause_until_takeover("node")
    write_file(f"{peer}/file", b"new", "r+b")
    # With this lease period, the watchdog's margin is too short for a loaded machine.
    time.sleep(3)
    outcome = BackgroundCall(read_with_sendfile, None, descriptor).receive_outcome(2)
    expect_true(isinstance(outcome, str), f"sendfile gives {outcome}")


@register_case()
def check_host_check_detects_page_cache(cluster):
    """Only the page cache can report the end of a file while the node is stopped."""
    (node,) = cluster.start_nodes("node", lease_seconds=60)
    descriptor = os.open(f"{node}/file", os.O_RDONLY | os.O_CREAT)
    cluster.signal_node("node", signal.SIGSTOP)
    time.sleep(1)
    outcome = BackgroundCall(os.sendfile, os.memfd_create("copy"), descriptor, 0, 1).receive_outcome(5)
    expect_equal(outcome, 0 if has_sendfile_warning(cluster) else "BLOCKED", "sendfile")
