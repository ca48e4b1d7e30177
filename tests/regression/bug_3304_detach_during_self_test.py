"""A mount that is detached before its test of the kernel must not blame the kernel.

Without a loop device, the helper cannot mount the superblock again.
"""

import os
import signal

from case_cluster import list_descendants, signal_processes
from harness import expect_true, read_file, register_case, wait_until
from unprivileged_mounts import RESTRICTION_PREFIXES


def find_helpers(process_id):
    return [
        child_id
        for child_id in list_descendants(process_id)
        if read_file(f"/proc/{child_id}/comm") == b"diskbound-help\n"
    ]


def is_node(process_id):
    """The prefix has children of its own until it executes the node."""
    return read_file(f"/proc/{process_id}/cmdline").split(b"\0")[1:2] == [b"mount"]


@register_case()
def check_test_of_kernel_is_skipped(cluster):
    cluster.create_volume(lease_seconds=20)
    path = cluster.get_mount_point("node")
    os.makedirs(path, exist_ok=True)
    # The node starts its helper, and then waits for the superblock.
    signal_processes([cluster.server_process_id], signal.SIGSTOP)
    node_id = cluster.start_process(
        *[*RESTRICTION_PREFIXES["loop_device"], cluster.binary, "mount", cluster.device, path],
        *["--foreground", "--node-name", "node"],
        log_name="node",
    )
    wait_until(lambda: is_node(node_id), "the node has started")
    helper_ids = wait_until(lambda: find_helpers(node_id), "the helper has started")
    signal_processes(helper_ids, signal.SIGSTOP)
    signal_processes([cluster.server_process_id], signal.SIGCONT)
    wait_until(lambda: path.encode() in read_file(f"/proc/{node_id}/mountinfo"), "the mount exists")
    # The descriptor keeps the connection, and the reply shows that the node serves it.
    os.fstatvfs(os.open(f"/proc/{node_id}/root{path}", os.O_PATH))
    command = "nsenter", "--mount", "--target", node_id, "umount", "--lazy", "--no-canonicalize"
    cluster.run_command(*command, path).check_returncode()
    signal_processes(helper_ids, signal.SIGCONT)

    def has_mounted():
        return " mounted " in cluster.read_log("node")

    wait_until(
        lambda: has_mounted() or cluster.poll_process(node_id) is not None, "the test has ended"
    )
    expect_true(has_mounted(), f"the mount has failed: {cluster.read_log('node')[-200:]}")
