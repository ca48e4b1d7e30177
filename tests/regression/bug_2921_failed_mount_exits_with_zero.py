"""A failed `diskbound mount` exits with 1 even if its caller ignores SIGCHLD, as some daemons do.

The control leaves SIGCHLD at its default.
"""

import os

from case_cluster import list_mount_points
from harness import expect_equal, register_case


@register_case()
def check_failed_mount_reports_failure(cluster):
    cluster.start_nodes("node", lease_seconds=20)
    mount_point = cluster.get_mount_point("second")
    os.mkdir(mount_point)
    disposition = "--default-signal=CHLD" if cluster.is_control else "--ignore-signal=CHLD"
    command = [cluster.binary, "mount", cluster.device, mount_point, "--node-name", "node"]
    result = cluster.run_command("env", disposition, *command)
    assert "is in use" in result.stderr and mount_point not in list_mount_points()
    expect_equal(result.returncode, 1, "the exit code of a mount under a name in use")


@register_case()
def check_node_stops_although_its_caller_blocks_sigterm(cluster):
    cluster.start_nodes("node", prefix=["env", "--block-signal=TERM"], lease_seconds=20)
    expect_equal(cluster.stop_node("node"), 0, "the exit code")
