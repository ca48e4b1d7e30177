"""An empty file that was closed just before its node's crash must not be marked.

The control case calls fsync before close.
"""

import os
import signal

from harness import expect_equal, get_outcome, register_case


# The node releases the file's write lock in the background, which can precede the signal.
@register_case(wrong_result=r"the rename: 'EIO'", is_intermittent=True)
def check_closed_empty_file_is_renamed(cluster):
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=10)
    descriptor = os.open(f"{node}/file", os.O_WRONLY | os.O_CREAT)
    if cluster.is_control:
        os.fsync(descriptor)
    os.close(descriptor)
    cluster.stop_node("node", signal.SIGKILL)
    cluster.wait_for_takeover("node")
    expect_equal(get_outcome(os.rename, f"{peer}/file", f"{peer}/renamed"), "ok", "the rename")
