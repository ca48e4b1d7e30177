"""A rename that is valid at every instant must not fail for the types of two lookups."""

import os
import time

from harness import BackgroundCall, expect_equal, get_outcome, register_case, write_file
from system_calls import libc, raise_on_failure


def exchange_paths(first, second):
    at_fdcwd, rename_exchange = -100, 2
    raise_on_failure(
        libc.renameat2(at_fdcwd, os.fsencode(first), at_fdcwd, os.fsencode(second), rename_exchange)
    )


@register_case()
def check_rename_succeeds(cluster):
    """The target is absent for as long as the source is a file."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    os.chdir(peer)
    cluster.inject_fault("--initiator", "node", "--kind", "read", "--latency", "40ms")
    for index in range(12):
        source, target, other = (f"{name}{index}" for name in "abc")
        write_file(source, b"")
        os.mkdir(other)
        call = BackgroundCall(os.rename, f"{node}/{source}", f"{node}/{target}")
        time.sleep(0.02 * index)
        if get_outcome(exchange_paths, source, other) == "ok":
            get_outcome(os.mkdir, target)
        expect_equal(call.receive_outcome(), "ok", f"the result of rename {index}")
