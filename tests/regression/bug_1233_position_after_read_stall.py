"""A stall of only reads raised the kernel's sizes on a node without mapped files."""

import fcntl
import os
import time

from harness import expect_equal, register_case, write_file


@register_case()
def check_position_after_read_stall(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=8)
    write_file(f"{root}/file", b"old")
    descriptor = os.open(f"{root}/file", os.O_RDWR)
    cluster.inject_fault("--stall", "--kind", "read", "--duration", "9s")
    time.sleep(8)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    os.write(descriptor, b"new")
    expect_equal(os.lseek(descriptor, 0, os.SEEK_CUR), 6, "the file position")
