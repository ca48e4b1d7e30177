"""A peer cannot change a program until it has ended."""

import os
import shutil
import signal

from harness import expect_equal, get_outcome, register_case, write_file


@register_case()
def check_change_is_refused(cluster):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    process_id = cluster.start_process(shutil.copy(shutil.which("sleep"), root), 600)
    for mode in ("wb", "r+b", "ab"):
        expect_equal(get_outcome(write_file, f"{peer}/sleep", b"x", mode), "ETXTBSY", mode)
    expect_equal(get_outcome(os.utime, f"{peer}/sleep"), "ok", "utime")
    os.kill(process_id, signal.SIGKILL)
    cluster.wait_for_exit(process_id)
    expect_equal(get_outcome(write_file, f"{peer}/sleep", b"x"), "ok", "a write after the exit")
