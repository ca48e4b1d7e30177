"""scrub after the only node has died, so that no peer has taken it over."""

import os
import signal

from harness import expect_equal, register_case


@register_case()
def check_lost_writes_are_listed(cluster):
    (root,) = cluster.start_nodes("node")
    descriptor = os.open(f"{root}/scene", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"synced")
    os.fsync(descriptor)
    os.write(descriptor, b"unsynced")
    expect_equal(
        cluster.get_json("scrub")["lost_write_paths"], [], "the list of a live node"
    )
    os.write(descriptor, b"unsynced")
    cluster.stop_node("node", signal.SIGKILL)
    expect_equal(cluster.get_json("scrub")["lost_write_paths"], ["/scene"], "the list")
