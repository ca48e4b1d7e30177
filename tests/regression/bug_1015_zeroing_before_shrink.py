"""The kernel discards sizes during fallocate, which must not leave pages beyond the file's end."""

import os
import random
import threading
import time

from harness import BackgroundCall, expect_equal, register_case
from system_calls import libc, raise_on_failure

FALLOC_FL_ZERO_RANGE = 0x10


@register_case()
def check_sendfile_beside_zeroing(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    peer_writer = os.open(f"{peer}/file", os.O_WRONLY | os.O_CREAT)
    reader = os.open(f"{node}/file", os.O_RDONLY)
    writer = os.open(f"{node}/file", os.O_WRONLY)
    sink = os.open(os.devnull, os.O_WRONLY)
    has_ended = threading.Event()

    def read_repeatedly():
        while not has_ended.wait(random.random() * 0.005):
            os.sendfile(sink, reader, 0, 16000)

    reads = BackgroundCall(read_repeatedly)
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        os.pwrite(peer_writer, b"P" * 16000, 0)
        os.sendfile(sink, reader, 0, 16000)
        os.ftruncate(peer_writer, 10000)
        raise_on_failure(libc.fallocate(writer, FALLOC_FL_ZERO_RANGE, 0, 1000))
        expect_equal(
            os.sendfile(sink, reader, 0, 16000), 10000, "the size that sendfile copies"
        )
    has_ended.set()
    expect_equal(reads.receive_outcome(), "ok", "the concurrent reads")
