"""An io_uring worker keeps the groups that its process had, but its requests must not."""

import os
import struct
import time

from harness import expect_equal, register_case, set_user, write_file
from system_calls import get_address, run_io_uring_entry

GROUP_ID = 2000


def open_after_dropping_group(path):
    name = bytearray(os.fsencode(path) + b"\0")
    ioring_op_openat, iosqe_async = 18, 16
    entry = struct.pack("=BBHiQQ", ioring_op_openat, iosqe_async, 0, 0, 0, get_address(name))
    os.setgroups([GROUP_ID])
    run_io_uring_entry(entry)
    # An idle worker serves the next request too.
    time.sleep(0.5)
    set_user(1000)
    run_io_uring_entry(entry)


@register_case()
def check_dropped_group_gives_no_access(cluster):
    [node] = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", b"")
    os.chown(f"{node}/file", 0, GROUP_ID)
    os.chmod(f"{node}/file", 0o640)
    outcome = cluster.start_client().get_outcome(open_after_dropping_group, f"{node}/file")
    expect_equal(outcome, "EACCES", "the open by io_uring")
