"""If the volume fills during `repair`, names give EIO until space is freed and it is repeated.

The case stops the repair while the volume fills. The control omits the writer.
"""

import glob
import os
import signal

from harness import expect_equal, get_outcome, register_case, wait_until, write_file
from lun_file import get_inode_sector
from restores import STATE_INDEX

FILE_COUNT = 600


@register_case(wrong_result=r"the number of names: 'EIO'")
def check_directory_stays_readable(cluster):
    root, repairer = cluster.start_nodes(
        "node", "repairer", size="64M", mkfs_arguments=("--slots", 4)
    )
    os.mkdir(f"{root}/tiles")
    for index in range(FILE_COUNT):
        write_file(f"{root}/tiles/{index:0200}", b"")
    cluster.inject_fault("--fail", "--sectors", get_inode_sector(f"{root}/tiles") + STATE_INDEX)
    cluster.inject_fault("--initiator", "repairer", "--latency", "10ms")
    cluster.start_process(cluster.binary, "repair", f"{repairer}/tiles")
    wait_until(lambda: glob.glob(f"{root}/lost+found/*/*"), "the repair has moved entries")
    cluster.stop_node("repairer", signal.SIGKILL)
    cluster.wait_for_takeover("repairer")
    if not cluster.is_control:
        cluster.run_command("dd", "if=/dev/zero", f"of={root}/filler", "bs=64k")
    cluster.run_command(cluster.binary, "repair", f"{root}/tiles")
    outcome = get_outcome(lambda: len(os.listdir(f"{root}/tiles")))
    expect_equal(outcome, FILE_COUNT, "the number of names")
