"""The kernel checks fchmod against its cached owner, without a request."""

import os

from harness import expect_equal, register_case, set_user, write_file

USER_ID = 1000


@register_case(is_open=True)
def check_new_owner_changes_mode(cluster):
    node, peer = cluster.start_nodes(
        "node", "peer", mount_options="default_permissions", lease_seconds=20
    )
    write_file(f"{peer}/file", b"data")
    client = cluster.start_client()
    client.run_call(set_user, USER_ID)
    descriptor = client.run_call(os.open, f"{node}/file", os.O_RDONLY)
    os.chown(f"{peer}/file", USER_ID, 0)
    expect_equal(client.get_outcome(os.fchmod, descriptor, 0o600), "ok", "fchmod by the owner")
