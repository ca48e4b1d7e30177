"""The kernel's check of a sticky directory uses the owner from a lookup."""

import os

from harness import expect_equal, register_case, set_user

USER_ID = 1000


@register_case()
def check_new_owner_removes_directory(cluster):
    node, peer = cluster.start_nodes(
        "node", "peer", mount_options="default_permissions", lease_seconds=20
    )
    os.chmod(node, 0o1777)
    os.mkdir(f"{node}/job")
    os.chown(f"{peer}/job", USER_ID, USER_ID)
    client = cluster.start_client()
    client.run_call(set_user, USER_ID)
    expect_equal(client.get_outcome(os.rmdir, f"{node}/job"), "ok", "rmdir by the owner")
