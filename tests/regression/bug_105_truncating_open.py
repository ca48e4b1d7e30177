"""The kernel's size must be right after open(O_TRUNC) has raced with a write."""

import os
import time

from harness import BackgroundCall, expect_equal, register_case

DATA = b"x" * 8192


@register_case()
def check_size_after_race_with_write(cluster):
    (node,) = cluster.start_nodes("node", mount_options="read_leases=on", lease_seconds=20)
    path = f"{node}/file"
    writer, reader = os.open(path, os.O_WRONLY | os.O_CREAT), os.open(path, os.O_RDONLY)
    sink = os.open(os.devnull, os.O_WRONLY)
    for index in range(300):
        truncation = BackgroundCall(lambda: os.close(os.open(path, os.O_WRONLY | os.O_TRUNC)))
        time.sleep(index % 20 * 0.00005)
        os.pwrite(writer, DATA, 0)
        expect_equal(truncation.receive_outcome(), "ok", "the open")
        os.fsync(writer)
        data = os.pread(reader, len(DATA), 0)
        expect_equal(os.sendfile(sink, reader, 0, len(DATA)), len(data), "the size for sendfile")
        os.pwritev(writer, [b"end"], 0, os.RWF_APPEND)
        expect_equal(os.pread(reader, 2 * len(DATA), 0), data + b"end", "the contents")
