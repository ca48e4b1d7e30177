"""Until a mount command returns, autofs admits only the automounter's process group.

The case checks the groups, because many kernels for containers lack autofs.
"""

import os

from case_cluster import list_descendants
from harness import expect_equal, expect_true, read_file, register_case, wait_until


@register_case()
def check_helper_leaves_process_group_only_after_mount(cluster):
    cluster.create_volume(lease_seconds=20)
    path = cluster.get_mount_point("node")
    os.mkdir(path)
    cluster.inject_fault("--kind", "caw", "--hold", "--count", 1)
    node_id = cluster.start_process(
        cluster.binary, "mount", cluster.device, path, "--foreground", log_name="node"
    )
    [helper_id] = wait_until(lambda: list_descendants(node_id), "the helper exists")
    wait_until(lambda: b"help" in read_file(f"/proc/{helper_id}/comm"), "the helper has started")
    group_id = os.getpgid(node_id)
    expect_equal(os.getpgid(helper_id), group_id, "the helper's group during the mount")

    cluster.clear_faults()
    cluster.inject_fault("--release")
    wait_until(lambda: os.getpgid(helper_id) != group_id, "the helper has left the group")
    expect_true(os.path.ismount(path), "the helper left the group before the mount")
    wait_until(
        lambda: group_id not in map(os.getpgid, list_descendants(helper_id)),
        "the watchdog has left the group",
    )
