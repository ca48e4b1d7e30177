"""A chown must not wait for a dead node that has created and closed the file.

In the control, the creator is not killed.
"""

import os
import signal

from harness import expect_true, register_case, write_file


# The creator's next heartbeat can precede the signal.
@register_case(wrong_result="chown has waited for the takeover", is_intermittent=True)
def check_chown_of_closed_file(cluster):
    node, creator = cluster.start_nodes("node", "creator", lease_seconds=20)
    write_file(f"{creator}/file", b"data")
    if not cluster.is_control:
        cluster.signal_node("creator", signal.SIGKILL)
    os.chown(f"{node}/file", 1000, 1000)
    expect_true("live" in cluster.list_slot_states("creator"), "chown has waited for the takeover")
