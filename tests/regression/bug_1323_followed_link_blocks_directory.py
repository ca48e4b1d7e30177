"""A linkat that reaches a blocked file indirectly must not block the target's directory."""

import ctypes
import os
import time

from bug_316_dead_node_delays_others import expect_create_before_takeover
from bug_1071_unrelated_unlink_waits import block_write
from harness import (
    BackgroundCall,
    expect_equal,
    expect_true,
    get_outcome,
    register_case,
)

AT_FDCWD = -100
AT_SYMLINK_FOLLOW = 0x400
AT_EMPTY_PATH = 0x1000


def link_file(descriptor, source, target):
    flags = AT_SYMLINK_FOLLOW if source else AT_EMPTY_PATH
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.linkat(descriptor, source.encode(), AT_FDCWD, target.encode(), flags) != 0:
        raise OSError(ctypes.get_errno(), "linkat")


@register_case("symbolic_link", "descriptor", "empty_path")
def check_link_leaves_directory_usable(cluster, variant):
    directory = block_write(cluster)
    os.symlink("source", f"{directory}/current")
    descriptor = os.open(f"{directory}/source", os.O_PATH)
    sources = {"symbolic_link": f"{directory}/current", "descriptor": f"/proc/self/fd/{descriptor}"}
    link = BackgroundCall(link_file, descriptor, sources.get(variant, ""), f"{directory}/new")
    time.sleep(1)
    expect_create_before_takeover(cluster, directory)
    # The takeover has marked the file for the dead node's lost write.
    expect_equal(link.receive_outcome(), "EIO", "the result of linkat")


@register_case()
def check_unrelated_calls_do_not_wait(cluster):
    os.chdir(block_write(cluster))
    os.mknod("other")
    os.symlink("other", "current")
    expect_equal(get_outcome(link_file, AT_FDCWD, "current", "new"), "ok", "the result of linkat")
    for path in ("other/source", "other/directory/source"):
        expect_equal(get_outcome(os.unlink, path), "ENOTDIR", f"unlink of {path}")
    expect_true("live" in cluster.list_slot_states("peer"), "a call waited for the takeover")
