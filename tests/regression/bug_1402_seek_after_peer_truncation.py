"""An lseek after a peer's truncation must not wait for a write that has returned."""

import os
import time

from harness import expect_equal, expect_true, register_case, write_file

NEW_SIZE = 100
MAX_ROUND_COUNT = 50
WRITER_TIMEOUT_SECONDS = 0.2


@register_case()
def check_seek_after_truncation(cluster):
    """With the bug, every round lasts WRITER_TIMEOUT_SECONDS, so one shorter round suffices."""
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    write_file(f"{peer}/file", b"")
    reader = os.open(f"{node}/file", os.O_RDONLY)
    target = os.open(os.devnull, os.O_WRONLY)
    durations = []
    for _ in range(MAX_ROUND_COUNT):
        writer = os.open(f"{node}/file", os.O_WRONLY)
        os.write(writer, b"x" * 8192)
        os.close(writer)
        # With pages and no writable handle, the node leaves the shrink to lseek.
        os.sendfile(target, reader, 0, 1)
        os.truncate(f"{peer}/file", NEW_SIZE)
        start_time = time.monotonic()
        expect_equal(os.lseek(reader, 0, os.SEEK_END), NEW_SIZE, "the result of lseek")
        durations.append(time.monotonic() - start_time)
        if durations[-1] < WRITER_TIMEOUT_SECONDS:
            break
    expect_true(min(durations) < WRITER_TIMEOUT_SECONDS, f"the durations of lseek: {durations}")
