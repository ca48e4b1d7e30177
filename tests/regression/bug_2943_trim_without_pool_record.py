"""trim never ended on an idle node whose pool records all hold fragments."""

import os
import time
from ctypes import c_long

from harness import expect_equal, get_outcome, register_case, wait_until
from system_calls import libc

GROUP_SIZE = 4 << 20
FRAGMENT_SIZE = 128 << 10
# Needs all 64 pool records.
TEMPORARY_SIZE = 7_000_000


def punch_hole(descriptor, offset, size):
    punch_and_keep_size = 3
    result = libc.fallocate(descriptor, punch_and_keep_size, c_long(offset), c_long(size))
    assert result == 0


@register_case()
def check_trim_ends_on_idle_node(cluster):
    (mount,) = cluster.start_nodes("node", size="700M", mkfs_arguments=("--slots", 4))
    filler = os.open(f"{mount}/filler", os.O_RDWR | os.O_CREAT)
    while get_outcome(os.write, filler, bytes(1 << 19)) != "ENOSPC":
        pass
    os.ftruncate(filler, os.fstat(filler).st_size - 100_000)
    for offset in range(0, os.fstat(filler).st_size, GROUP_SIZE):
        punch_hole(filler, offset, FRAGMENT_SIZE)
    os.close(filler)
    wait_for_reclamation(cluster)
    if not cluster.is_control:
        temporary = os.open(mount, os.O_TMPFILE | os.O_WRONLY)
        os.write(temporary, bytes(TEMPORARY_SIZE))
        os.close(temporary)

    result = cluster.run_command("timeout", 15, cluster.binary, "trim", mount)
    expect_equal(result.returncode, 0, "the exit code of trim after 15 s")


def wait_for_reclamation(cluster):
    # status shows the counts of the node's last heartbeat.
    time.sleep(1)
    wait_until(lambda: cluster.get_json("status")["orphan_count"] == 0, "no orphan is left")
    time.sleep(1)
