"""A node must answer the asynchronous read of a process that waits for it in execve.

On Linux 6.12, which `make test-sendfile` runs, that process holds a lock that readers of its files
in /proc need.
"""

import os
import signal
import time

from harness import BackgroundCall, expect_equal, register_case, wait_until, write_file
from system_calls import get_address, submit_aio


def execute_during_read(path, marker_path, node_process_id):
    def execute_program(_event_descriptor):
        write_file(marker_path, b"")
        os.execv("/bin/true", ["true"])

    if os.fork() == 0:
        buffer = bytearray(4096)
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
        os.set_inheritable(descriptor, True)
        os.pread(descriptor, 4096, 0)
        os.kill(node_process_id, signal.SIGSTOP)
        submit_aio(False, descriptor, get_address(buffer), 4096, 8192, on_submission=execute_program)


@register_case()
def check_node_keeps_working(cluster):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    write_file(f"{node}/file", bytes(1 << 16))
    client = cluster.start_client()
    marker_path = f"{cluster.directory}/submitted"
    arguments = f"{node}/file", marker_path, cluster.node_process_ids["node"]
    client.run_call(execute_during_read, *arguments)
    wait_until(lambda: os.path.exists(marker_path), "the read is queued")
    time.sleep(1)
    cluster.signal_node("node", signal.SIGCONT)
    expect_equal(BackgroundCall(write_file, f"{node}/other", b"").receive_outcome(30), "ok", "a create")
