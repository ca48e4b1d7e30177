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


def repeat_exchange(first, second, deadline):
    while time.monotonic() < deadline:
        exchange_paths(first, second)


@register_case(wrong_result=r"the errors of rename: \{'E(ISDIR|NOTDIR)'", is_intermittent=True)
def check_rename_of_name_to_itself(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{peer}/name", b"")
    os.mkdir(f"{peer}/other")
    cluster.inject_fault("--initiator", "node", "--kind", "read", "--latency", "5ms")
    deadline = time.monotonic() + 3
    exchanges = BackgroundCall(repeat_exchange, f"{peer}/name", f"{peer}/other", deadline)
    outcomes = set()
    while time.monotonic() < deadline:
        outcomes.add(get_outcome(os.rename, f"{node}/name", f"{node}/name"))
    assert exchanges.receive_outcome() == "ok"
    expect_equal(outcomes & {"EISDIR", "ENOTDIR"}, set(), "the errors of rename")
