"""A rename replaced a readable file with one whose inode had failed since its create."""

import os
import time

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from lun_file import SECTORS_PER_BLOCK, LunFile


@register_case()
def check_damaged_file_replaces_no_other(cluster):
    lun = LunFile(cluster)
    writer = cluster.mount_node("writer")
    peer = cluster.mount_node("peer")
    write_file(f"{writer}/t.png", b"old")
    descriptor = os.open(f"{writer}/t.png.tmp", os.O_WRONLY | os.O_CREAT, 0o644)
    (block,) = (entry.inode() for entry in os.scandir(writer) if entry.name == "t.png.tmp")
    lun.zero_sectors(block * SECTORS_PER_BLOCK)
    get_outcome(os.write, descriptor, b"new")
    get_outcome(os.fsync, descriptor)
    get_outcome(os.close, descriptor)
    # A lookup reads the inode until the kernel has released the handle.
    time.sleep(0.02)
    get_outcome(os.rename, f"{writer}/t.png.tmp", f"{writer}/t.png")
    expect_equal(get_outcome(read_file, f"{peer}/t.png"), b"old", "the published file")
