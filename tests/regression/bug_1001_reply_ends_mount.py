"""The reply to an AIO transfer can drop the last reference to a detached mount."""

import os
import select

from harness import expect_equal, expect_true, register_case, write_file
from system_calls import get_address, libc, raise_on_failure, submit_aio

MNT_DETACH = 2


@register_case("read", "write")
def check_node_exits(cluster, variant):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{root}/file", b"data")
    is_write = variant == "write"
    descriptor = os.open(f"{root}/file", (os.O_WRONLY if is_write else os.O_RDONLY) | os.O_DIRECT)
    cluster.inject_fault("--sectors", os.fstat(descriptor).st_ino * 8, "--latency", "500ms")
    raise_on_failure(libc.umount2(os.fsencode(root), MNT_DETACH))
    buffer = bytearray(4)
    size = submit_aio(
        is_write,
        descriptor,
        get_address(buffer),
        4,
        0,
        on_submission=lambda _: os.close(descriptor),
    )
    expect_equal(size, 4, "the result of the transfer")
    node_id = cluster.node_process_ids["node"]
    expect_true(select.select([os.pidfd_open(node_id)], [], [], 60)[0], "the node has not exited")
    expect_equal(cluster.wait_for_exit(node_id), 0, "the exit code")
