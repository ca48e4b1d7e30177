"""A rename onto a non-empty directory that a peer moves must give ENOTEMPTY, never EBUSY."""

import collections
import ctypes
import os
import time

from bug_1323_followed_link_blocks_directory import AT_FDCWD
from harness import expect_equal, get_outcome, register_case

DURATION_SECONDS = 5
RENAME_EXCHANGE = 2


def exchange_names_repeatedly(source, target):
    libc = ctypes.CDLL(None, use_errno=True)
    while libc.renameat2(AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), RENAME_EXCHANGE) == 0:
        time.sleep(0.001)
    raise OSError(ctypes.get_errno(), "renameat2")


@register_case()
def check_rename_onto_moved_directory(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    for name in "current", "next", "staging":
        os.makedirs(f"{node}/{name}/entry")
        os.open(f"{node}/{name}", os.O_RDONLY)
    cluster.start_client().start_call(exchange_names_repeatedly, f"{peer}/current", f"{peer}/next")
    outcomes = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while not outcomes or time.monotonic() < deadline:
        outcomes[get_outcome(os.rename, f"{node}/staging", f"{node}/current")] += 1
    expect_equal(set(outcomes), {"ENOTEMPTY"}, f"the outcomes {dict(outcomes)}")
