"""Deleting a closed file whose writes wait for a full thin pool must report no lost writes.

The control case extends the pool before the deletion.
"""

import os
import re
import time

from harness import expect_equal, get_outcome, register_case


@register_case()
def check_deletion_is_no_loss(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=4)
    descriptor = os.open(f"{node}/file", os.O_WRONLY | os.O_CREAT)
    cluster.inject_fault("--no-space", "--kind", "write")
    os.write(descriptor, b"data")
    assert get_outcome(os.close, descriptor) == "ENOSPC"
    if cluster.is_control:
        cluster.clear_faults()
    os.unlink(f"{node}/file")
    # The file's inode is freed after a few heartbeats.
    time.sleep(4)
    cluster.clear_faults()
    time.sleep(3)
    expect_equal(re.findall("writes are lost.*", cluster.read_log("node")), [], "the reported losses")
    expect_equal(cluster.run_command("sync", "-f", node).stderr, "", "the errors of sync")
