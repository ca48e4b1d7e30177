"""A failed node that only waits for a lock file does not delay its peers until the takeover.

The peers open the empty file with O_TRUNC, as `exec 9>lock` does. The control omits that flag.
"""

import fcntl
import os
import signal

from harness import expect_true, register_case


@register_case()
def check_lock_file_does_not_wait_for_failed_waiter(cluster):
    node, waiter = cluster.start_nodes("node", "waiter", lease_seconds=20)
    flags = os.O_WRONLY | os.O_CREAT | (0 if cluster.is_control else os.O_TRUNC)
    descriptor = os.open(f"{node}/lock", flags)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    client = cluster.start_client()
    client.start_call(
        fcntl.flock, client.run_call(os.open, f"{waiter}/lock", flags), fcntl.LOCK_EX
    )
    assert client.receive_outcome(timeout=0.5) == "BLOCKED"
    cluster.signal_node("waiter", signal.SIGKILL)
    os.close(descriptor)

    fcntl.flock(os.open(f"{node}/lock", flags), fcntl.LOCK_EX)

    states = cluster.list_slot_states("waiter")
    expect_true(
        not set(states) <= {"quarantined"}, "the next lock waited for the takeover"
    )
