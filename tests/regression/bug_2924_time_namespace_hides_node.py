"""A mount in another time namespace does not take over the running node of the same name.

The control gives that namespace the host's boot time.
"""

import fcntl
import os

from framework import CaseSkipped
from harness import expect_equal, get_outcome, register_case


@register_case()
def check_name_of_running_node_is_refused(cluster):
    prefix = ["unshare", "--time", "--fork", "--boottime", 0 if cluster.is_control else 1000]
    if cluster.run_command(*prefix, "true").returncode != 0:
        raise CaseSkipped("the case needs time namespaces")
    [node] = cluster.start_nodes("node", lease_seconds=20)
    mount_point = cluster.get_mount_point("second")
    os.mkdir(mount_point)
    descriptor = os.open(f"{node}/file", os.O_CREAT | os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    command = [cluster.binary, "mount", cluster.device, mount_point, "--node-name", "node"]
    exit_code = cluster.run_command(*prefix, *command).returncode
    outcome = get_outcome(lambda: os.write(descriptor, b"data") and os.fsync(descriptor))
    description = "the second mount's exit code, and the first node's fsync"
    expect_equal((exit_code, outcome), (1, "ok"), description)
