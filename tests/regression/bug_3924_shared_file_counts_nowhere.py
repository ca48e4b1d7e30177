"""A file with two links, in two projects, must count in one of them (Q10, Q12, Q13).

$OLD_BINARY is release 0.4.0. The controls omit that release, or the crash.
"""

import json
import os
import signal
import time

from framework import CaseSkipped
from harness import expect_equal, register_case, wait_until, write_file
from snapshot_commands import run_diskbound

FILE_SIZE = 1 << 20


def create_projects(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=8)
    for name in "abc":
        run_diskbound(cluster, "project", "create", f"{root}/{name}")
    return root


def expect_counted_file(cluster, root):
    def read_report():
        return json.loads(run_diskbound(cluster, "quota", "report", root, "--json"))

    # The recounts start within a lease period, and each can request another.
    for _ in range(2):
        time.sleep(cluster.lease_seconds)
        wait_until(lambda: not any(row["is_counting"] for row in read_report()), "the counts end")
    expect_equal(sum(row["used_bytes"] for row in read_report()), FILE_SIZE, "the total usage")


@register_case()
def check_upgrade_keeps_file_counted(cluster):
    if "OLD_BINARY" not in os.environ:
        raise CaseSkipped("OLD_BINARY is unset")
    binary = cluster.binary
    cluster.binary = binary if cluster.is_control else os.environ["OLD_BINARY"]
    root = create_projects(cluster)
    write_file(f"{root}/a/b", bytes(FILE_SIZE))
    os.link(f"{root}/a/b", f"{root}/a/c")
    for name in "bc":
        os.rename(f"{root}/a/{name}", f"{root}/{name}/file")
    cluster.stop_nodes()
    cluster.binary = binary
    expect_counted_file(cluster, cluster.mount_node("node"))


@register_case(wrong_result="the total usage: 0,", is_intermittent=True)
def check_move_before_crash_keeps_file_counted(cluster):
    root = create_projects(cluster)
    # A mount repeats the counts of a volume's first epochs, like those of release 0.4.0.
    for name in "cba":
        run_diskbound(cluster, "project", "recount", f"{root}/{name}")
    directory = f"{root}/a/job" + "/d" * 200
    cluster.run_command("mkdir", "-p", directory).check_returncode()
    write_file(f"{directory}/file", bytes(FILE_SIZE))
    os.link(f"{directory}/file", f"{root}/b/file")
    # The transfer of the file then continues after the rename, as in a large tree.
    cluster.inject_fault("--kind", "read", "--latency", "8ms")
    os.rename(f"{root}/a/job", f"{root}/c/job")
    if not cluster.is_control:
        cluster.stop_node("node", signal.SIGKILL)
        cluster.mount_node("node")
    cluster.clear_faults()
    expect_counted_file(cluster, root)
