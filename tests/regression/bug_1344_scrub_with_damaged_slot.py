"""scrub must list the lost writes of a crashed node whose slot sector is unreadable."""

import os
import signal
import time

from harness import expect_equal, register_case
from lun_file import SLOT_TABLE_SECTOR


@register_case()
def check_lost_writes_are_listed(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=8)
    if not cluster.is_control:
        cluster.inject_fault("--fail", "--sectors", SLOT_TABLE_SECTOR)
    time.sleep(5)
    os.write(os.open(f"{root}/log", os.O_WRONLY | os.O_CREAT), b"x")
    cluster.stop_node("node", signal.SIGKILL)
    expect_equal(cluster.get_json("scrub")["lost_write_paths"], ["/log"], "lost_write_paths")
