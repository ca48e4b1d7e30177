"""The position of an O_APPEND descriptor must follow an append that starts during a rejoin.

The control case appends only once the node has rejoined and has had time to restore its sizes.
"""

import os
import signal
import time

from harness import expect_equal, register_case, write_file


@register_case(wrong_result=r"the position after the append: 101,", is_intermittent=True)
def check_position_follows_append(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    write_file(f"{node}/log", bytes(100))
    descriptor = os.open(f"{node}/log", os.O_WRONLY | os.O_APPEND)
    cluster.run_command("sync", "-f", node).check_returncode()
    # Until the write lock has been released, a takeover would mark the file.
    os.stat(f"{peer}/log")
    cluster.pause_until_takeover("node")
    write_file(f"{peer}/log", bytes(100), "ab")
    cluster.signal_node("node", signal.SIGCONT)
    if cluster.is_control:
        time.sleep(5)
    os.write(descriptor, b"x")
    expect_equal(
        os.lseek(descriptor, 0, os.SEEK_CUR), 201, "the position after the append"
    )
