"""The recovery of a node that has not yet written its journal's backup reports damage."""

import re
import signal

from harness import expect_equal, register_case


@register_case()
def check_recovery_reports_no_damage(cluster):
    (peer,) = cluster.start_nodes("peer", lease_seconds=20)
    for command in (
        ["project", "create", f"{peer}/project"],
        ["snapshot", "create", f"{peer}/project@first"],
    ):
        cluster.run_command(cluster.binary, *command).check_returncode()
    cluster.mount_node("victim")
    cluster.run_command(
        cluster.binary, "snapshot", "create", f"{peer}/project@second"
    ).check_returncode()
    cluster.stop_node("victim", signal.SIGKILL)
    cluster.mount_node("victim")
    logs = cluster.read_log("peer") + cluster.read_log("victim")
    assert "recovered slot" in logs
    expect_equal(re.findall("damage at .*", logs), [], "the reports of damage")
