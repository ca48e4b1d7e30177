"""The writeback of an earlier store must not replace a time that futimens has set."""

import mmap
import os

from harness import expect_equal, register_case, write_file

TIME_SECONDS = 1_000_000_000


@register_case(is_open=True)
def check_time_survives_writeback(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", b"data")
    descriptor = os.open(f"{node}/file", os.O_RDWR)
    with mmap.mmap(descriptor, 4) as mapping:
        mapping[:3] = b"new"
        os.utime(descriptor, (TIME_SECONDS, TIME_SECONDS))
    os.close(descriptor)
    expect_equal(os.stat(f"{node}/file").st_mtime, TIME_SECONDS, "the modification time")
