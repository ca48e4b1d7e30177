"""The permission check that follows a CREATE must not time out, since the file then exists."""

import os

from harness import expect_true, get_outcome, register_case


@register_case()
def check_timed_out_create_has_no_effect(cluster):
    [peer] = cluster.start_nodes("peer", lease_seconds=20)
    node = cluster.mount_node("node", "default_permissions,io_timeout=300ms")
    for skip_count in range(24):
        name = f"lock-{skip_count}"
        cluster.inject_fault("--initiator", "node", "--skip", skip_count, "--stall")
        outcome = get_outcome(os.open, f"{node}/{name}", os.O_CREAT | os.O_EXCL | os.O_WRONLY)
        cluster.clear_faults()
        expect_true(
            outcome != "ETIMEDOUT" or not os.path.exists(f"{peer}/{name}"),
            f"the open of {name} gave ETIMEDOUT, but has created it",
        )
