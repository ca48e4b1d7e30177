"""Snapshots work although a fenced node has lost its journal, also if it crashed while it wrote.

That node writes only outside the project. In the control, it is idle.
"""

import itertools
import os
import signal
import time

from harness import expect_equal, register_case, wait_until, write_file
from lun_file import LunFile
from snapshot_commands import run_diskbound


def publish_files(directory):
    for index in itertools.count():
        write_file(f"{directory}/new-{index}", b"x")
        os.rename(f"{directory}/new-{index}", f"{directory}/{index % 20}")
        os.mkdir(f"{directory}/directory-{index}")


@register_case()
def check_snapshot_succeeds_after_crash(cluster):
    cluster.options.reservations = True
    lun = LunFile(cluster, lease_seconds=4)
    node, peer = cluster.mount_node("node"), cluster.mount_node("peer")
    os.mkdir(f"{peer}/project")
    os.mkdir(f"{peer}/outside")
    run_diskbound(cluster, "project", "create", f"{peer}/project")
    sector = lun.find_first_journal()
    # The count of the new project ends first.
    time.sleep(4)
    if not cluster.is_control:
        cluster.start_client().start_call(publish_files, f"{node}/outside")
        time.sleep(6)
    cluster.stop_node("node", signal.SIGKILL)
    cluster.inject_fault("--sectors", sector, "--fail")
    wait_until(
        lambda: "recovery of slot 0" in cluster.read_log("peer"), "the node is fenced"
    )

    result = cluster.run_command(
        cluster.binary, "snapshot", "create", f"{peer}/project@first"
    )
    expect_equal(result.stderr, "", "the error of snapshot create")
