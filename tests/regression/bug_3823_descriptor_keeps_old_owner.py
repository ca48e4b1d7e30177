"""A peer's chown must reach descriptors that have no key (see bug 904).

The control case calls chown on the descriptor's own node.
"""

import os

from harness import expect_equal, register_case, set_user

USER_ID = 1000


@register_case("fifo", "creation_before_takeover", wrong_result=r"fchmod by the owner: 'EPERM'")
def check_new_owner_changes_mode(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    client = cluster.start_client()
    if variant == "fifo":
        os.mkfifo(f"{node}/file")
        descriptor = client.run_call(os.open, f"{node}/file", os.O_RDWR)
    else:
        descriptor = client.run_call(os.open, f"{node}/file", os.O_WRONLY | os.O_CREAT)
        client.run_call(os.fsync, descriptor)
        cluster.pause_until_takeover("node")
        cluster.resume_until_rejoin("node")
    client.run_call(set_user, USER_ID)
    os.chown(f"{node if cluster.is_control else peer}/file", USER_ID, 0)
    expect_equal(client.get_outcome(os.fchmod, descriptor, 0o600), "ok", "fchmod by the owner")
