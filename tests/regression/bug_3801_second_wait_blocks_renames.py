"""A rename that waits for a live peer and then for a failed one must not block other renames.

The control case omits the live peer's short pause.
"""

import os
import signal
import time

from framework import CaseSkipped
from harness import BackgroundCall, expect_equal, register_case, write_file
from system_calls import libc

AT_FDCWD = -100
RENAME_EXCHANGE = 2


def write_without_sync(path):
    os.write(os.open(path, os.O_WRONLY), b"new")


@register_case(wrong_result="the unrelated rename after 8 s: 'BLOCKED'", is_intermittent=True)
def check_exchange(cluster):
    node, live, failed = cluster.start_nodes("node", "live", "failed", lease_seconds=20)
    for name in "first", "second", "source", "target":
        os.mkdir(f"{node}/{name}")
        write_file(f"{node}/{name}/file", b"old")
    client = cluster.start_client()
    client.run_call(write_without_sync, f"{live}/first/file")
    client.run_call(write_without_sync, f"{failed}/second/file")
    cluster.signal_node("failed", signal.SIGSTOP)
    if cluster.is_control:
        os.stat(f"{node}/first/file")
    else:
        cluster.signal_node("live", signal.SIGSTOP)
    paths = f"{node}/first/file".encode(), f"{node}/second/file".encode()
    exchange = BackgroundCall(
        libc.renameat2, AT_FDCWD, paths[0], AT_FDCWD, paths[1], RENAME_EXCHANGE
    )
    time.sleep(0.3)
    cluster.signal_node("live", signal.SIGCONT)
    time.sleep(1)
    if not exchange.is_alive():
        raise CaseSkipped("the exchange did not wait for the failed node")
    rename = BackgroundCall(os.rename, f"{node}/source/file", f"{node}/target/file")
    outcome = rename.receive_outcome(timeout=8)
    cluster.signal_node("failed", signal.SIGCONT)
    exchange.join()
    rename.join()
    expect_equal(outcome, "ok", "the unrelated rename after 8 s")
