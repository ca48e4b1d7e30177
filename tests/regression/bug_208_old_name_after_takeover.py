"""A node that has not noticed its eviction must not use a directory's old name."""

import os
import time

from harness import BackgroundCall, expect_equal, register_case, write_file
from system_calls import libc, raise_on_failure


@register_case()
def check_path_into_nested_mount(cluster):
    node, peer = cluster.start_nodes(
        "node", "peer", mount_options="read_leases=off", lease_seconds=120
    )
    os.makedirs(f"{peer}/old/nested")
    raise_on_failure(libc.mount(b"none", os.fsencode(f"{node}/old/nested"), b"tmpfs", 0, None))
    path = f"{node}/old/nested/file"
    write_file(path, b"")
    for _ in range(200):
        os.stat(path)
        os.stat(f"{node}/old")
        time.sleep(0.005)
    cluster.inject_fault("--initiator", "node", "--stall")
    cluster.run_tool("evict", "node")
    os.rename(f"{peer}/old", f"{peer}/new")
    call = BackgroundCall(os.path.getsize, path)
    call.join(0.5)
    cluster.clear_faults()
    expect_equal(call.receive_outcome(), "ENOENT", "the size under the old name")
