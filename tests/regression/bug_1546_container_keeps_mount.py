"""While a container kept the old mount, the next mount failed without naming the cause."""

import os
import re
import signal

from harness import expect_equal, expect_true, register_case


@register_case()
def check_error_names_process_and_remedy(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    container = ["unshare", "--mount", "sh", "-c", "echo started; exec sleep 600"]
    cluster.start_service("container", "started", *container)
    cluster.run_command("umount", "--internal-only", node).check_returncode()
    message = cluster.run_tool("mount", node, "--node-name", "node", check=False).stderr
    remedy = re.search(r"mount namespace.*`kill (\d+)`", message)
    expect_true(remedy, f"the error is {message!r}")
    process_id = cluster.node_process_ids["node"]
    expect_equal(int(remedy[1]), process_id, "the process to stop")
    os.kill(process_id, signal.SIGTERM)
    expect_equal(cluster.wait_for_exit(process_id), 0, "the node's exit code")
    cluster.mount_node("node")
