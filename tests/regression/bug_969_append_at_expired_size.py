"""A write-only open returns before the node has lowered the size that its watchdog raised."""

import os
import signal
import time

from harness import expect_equal, register_case, write_file


def append_record(path):
    """Returns the file position after the append."""
    descriptor = os.open(path, os.O_WRONLY)
    os.pwritev(descriptor, [b"new"], -1, os.RWF_APPEND)
    return os.lseek(descriptor, 0, os.SEEK_CUR)


@register_case(is_open=True)
def check_position_after_pause(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=10, server_arguments=["--latency", "1ms"])
    write_file(f"{root}/file", b"old")
    client = cluster.start_client()
    client.run_call(os.open, f"{root}/file", os.O_RDONLY)
    time.sleep(1)
    cluster.signal_node("node", signal.SIGSTOP)
    time.sleep(0.8 * cluster.lease_seconds)
    client.start_call(append_record, f"{root}/file")
    time.sleep(0.5)
    cluster.signal_node("node", signal.SIGCONT)
    expect_equal(client.receive_outcome(), 6, "the file position")
