"""A crash during a size query beside a peer's truncation must not mark a synced file."""

import contextlib
import os
import random
import signal
import time

from harness import expect_equal, get_outcome, register_case, write_file

DURATION_SECONDS = 20


def repeat_fstat(descriptor):
    with contextlib.suppress(OSError):
        while True:
            os.fstat(descriptor)


def repeat_truncation(path):
    deadline = time.monotonic() + 0.15
    while time.monotonic() < deadline:
        get_outcome(os.truncate, path, random.randrange(20000))
        time.sleep(0.001)


@register_case(wrong_result="the result of rename: 'EIO',", is_intermittent=True)
def check_synced_file_is_not_marked(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    reader, truncator = cluster.start_client(), cluster.start_client()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        write_file(f"{peer}/file", b"p" * 10240)
        descriptor = reader.run_call(os.open, f"{node}/file", os.O_RDWR | os.O_APPEND)
        reader.run_call(os.write, descriptor, b"record")
        reader.run_call(os.fsync, descriptor)
        reader.start_call(repeat_fstat, descriptor)
        truncator.start_call(repeat_truncation, f"{peer}/file")
        time.sleep(0.05)
        cluster.stop_node("node", signal.SIGKILL)
        reader.receive_outcome()
        cluster.mount_node("node")
        truncator.receive_outcome()
        outcome = get_outcome(os.rename, f"{peer}/file", f"{peer}/renamed")
        expect_equal(outcome, "ok", "the result of rename")
