"""FIONREAD sends no request, so it returns the size that the watchdog gives a stopped node's kernel."""

import os
import time

from bug_1521_followers import get_available_size
from harness import expect_equal, register_case, write_file


@register_case(wrong_result=r"FIONREAD: -?\d+,")
def check_fionread_of_unchanged_file(cluster):
    node, peer = cluster.start_nodes("node", "peer")
    write_file(f"{peer}/file", b"old")
    descriptor = os.open(f"{node}/file", os.O_RDONLY)
    cluster.pause_until_takeover("node")
    # The watchdog can be late on a loaded machine.
    deadline = time.monotonic() + 30
    while (size := get_available_size(descriptor)) == 3 and time.monotonic() < deadline:
        time.sleep(0.05)
    cluster.resume_until_rejoin("node")
    expect_equal(size, 3, "FIONREAD")
