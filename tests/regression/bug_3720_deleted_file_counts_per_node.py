"""A deleted file that several nodes write must count once against the rest of the quota.

In the control cases, the file keeps its name.
"""

import os
import time

from harness import expect_equal, get_outcome, register_case, write_file
from snapshot_commands import run_diskbound

MIB = 1 << 20
LINE = bytes(5000)


def open_shared_log(cluster, names, size):
    """Returns a descriptor on each node, in a project with a quota of 40 MiB."""
    roots = cluster.start_nodes(*names, lease_seconds=20)
    run_diskbound(cluster, "project", "create", f"{roots[0]}/p")
    run_diskbound(cluster, "quota", "set", f"{roots[0]}/p", "--bytes", 40 * MIB)
    write_file(f"{roots[0]}/p/log", bytes(size))
    for root in roots:
        # A node applies a limit from its next commit on.
        os.mkdir(f"{root}/{os.path.basename(root)}")
    descriptors = [os.open(f"{root}/p/log", os.O_WRONLY | os.O_APPEND) for root in roots]
    if not cluster.is_control:
        os.unlink(f"{roots[0]}/p/log")
    return descriptors


@register_case()
def check_deleted_log_counts_once(cluster):
    descriptors = open_shared_log(cluster, ("first", "second", "third"), 15 * MIB)
    outcomes = [get_outcome(os.write, descriptor, LINE) for descriptor in descriptors]
    expect_equal(outcomes, [len(LINE)] * 3, "the appends")


@register_case()
def check_truncation_ends_report_of_peer(cluster):
    first, second = open_shared_log(cluster, ("first", "second"), 35 * MIB)
    os.write(first, LINE)
    os.fsync(first)
    time.sleep(3)
    os.ftruncate(second, 0)
    time.sleep(3)
    for _ in range(10):
        expect_equal(get_outcome(os.write, second, bytes(MIB)), MIB, "the append")
