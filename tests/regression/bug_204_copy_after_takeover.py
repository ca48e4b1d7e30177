"""copy_file_range uses the kernel's cached size on every kernel, unlike sendfile."""

import os
import time

from harness import BackgroundCall, expect_equal, register_case, write_file


@register_case(wrong_result="copy_file_range on the stopped node: 0,")
def check_copy_through_appending_descriptor(cluster):
    node, peer = cluster.start_nodes("node", "peer")
    write_file(f"{peer}/source", b"old")
    source = os.open(f"{node}/source", os.O_RDWR | os.O_APPEND)
    target = os.open(f"{node}/target", os.O_WRONLY | os.O_CREAT)
    cluster.pause_until_takeover("node")
    write_file(f"{peer}/source", b"er", "ab")
    time.sleep(2)
    call = BackgroundCall(os.copy_file_range, source, target, 2, 3)
    expect_equal(call.receive_outcome(2), "BLOCKED", "copy_file_range on the stopped node")
