"""Without reservations, a paused node's write reaches its quarantine after the takeover."""

import mmap
import os
import time

from bug_703_late_directory_time import count_held_commands
from harness import expect_equal, register_case, wait_until, write_file
from lun_file import SECTOR_SIZE, SECTORS_PER_BLOCK, LunFile, get_inode_sector


@register_case(wrong_result=r"the offset of the late data on the LUN: \d+,")
def check_no_write_lands_after_takeover(cluster):
    lun = LunFile(cluster, lease_seconds=4)
    victim = cluster.mount_node("victim")
    cluster.mount_node("peer")
    write_file(f"{victim}/file", b"")
    sectors = f"{get_inode_sector(f'{victim}/file') + SECTORS_PER_BLOCK}-{1 << 30}"
    cluster.inject_fault("--initiator", "victim", "--kind", "write", "--sectors", sectors, "--hold")
    data = os.urandom(SECTOR_SIZE)
    cluster.start_client().start_call(write_file, f"{victim}/file", data * SECTORS_PER_BLOCK)
    wait_until(lambda: count_held_commands(cluster), "the write is held")
    cluster.pause_until_takeover("victim")
    cluster.inject_fault("--release")
    wait_until(lambda: not count_held_commands(cluster), "the write has been released")
    time.sleep(1)
    with mmap.mmap(lun.descriptor, 0) as contents:
        expect_equal(contents.find(data), -1, "the offset of the late data on the LUN")
