"""A failed node delays no change of a file that it has created and closed seconds before.

In the control, the peer has created the file.
"""

import signal
import time

from harness import expect_true, register_case, write_file


@register_case()
def check_overwrite_does_not_wait_for_creator(cluster):
    creator, peer = cluster.start_nodes("creator", "peer", lease_seconds=20)
    write_file(f"{peer if cluster.is_control else creator}/file", b"old contents", "w+b")
    # A batch of reserved keys lasts for 96 creates, or until none has come for 2 s.
    for index in range(20):
        write_file(f"{creator}/other-{index}", b"", "w+b")
        time.sleep(0.15)
    cluster.signal_node("creator", signal.SIGKILL)

    write_file(f"{peer}/file", b"new")

    states = cluster.list_slot_states("creator")
    expect_true(
        not set(states) <= {"quarantined"}, "the overwrite waited for the takeover"
    )
