"""A blocked write must not make a linkat of an unrelated file wait for a timer."""

import os
import struct
import time

from bug_1071_unrelated_unlink_waits import block_write
from bug_1323_followed_link_blocks_directory import AT_FDCWD, link_file
from framework import CaseSkipped
from harness import BackgroundCall, expect_equal, register_case


def build_clock_prefix(cluster, limit_path):
    """Returns the command prefix of a node whose clock stops at the time in `limit_path`."""
    source = os.path.join(os.path.dirname(__file__), "limited_clock.c")
    library = f"{cluster.directory}/limited_clock.so"
    cluster.run_command("gcc", "-shared", "-fPIC", "-o", library, source).check_returncode()
    return ["env", f"LD_PRELOAD={library}", f"CLOCK_LIMIT_PATH={limit_path}"]


def stop_clock(limit_path):
    limit = time.clock_gettime_ns(time.CLOCK_BOOTTIME) + 10**9
    with open(limit_path, "wb") as file:
        file.write(struct.pack("=q", limit))
    if time.clock_gettime_ns(time.CLOCK_BOOTTIME) > limit:
        raise CaseSkipped("the clock limit was written late, so the node's clock went backward")
    time.sleep(1)


@register_case()
def check_unrelated_link_needs_no_timer(cluster):
    limit_path = f"{cluster.directory}/clock-limit"
    directory = block_write(cluster, build_clock_prefix(cluster, limit_path))
    path = f"{directory}/unrelated"
    os.mknod(path)
    try:
        stop_clock(limit_path)
        # An existing target limits the call to its path walks, without a commit.
        outcome = BackgroundCall(link_file, AT_FDCWD, path, path).receive_outcome()
    finally:
        os.unlink(limit_path)
    expect_equal(outcome, "EEXIST", "the result of linkat while the node's clock is stopped")
