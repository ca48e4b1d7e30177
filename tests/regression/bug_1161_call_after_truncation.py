"""A request that holds the inode lock must not wait for the end of the preceding truncation."""

import os
import signal
import time

from case_cluster import list_descendants, signal_processes
from harness import expect_true, register_case, write_file
from system_calls import Mapping

CALLS = {
    "link": lambda path, _: os.link(path, f"{path}.new"),
    "unlink": lambda path, _: os.unlink(path),
    "rename": lambda path, _: os.rename(path, f"{path}.new"),
    "replace": lambda path, _: os.rename(f"{path}.other", path),
    "setxattr": lambda _, descriptor: os.setxattr(descriptor, "user.name", b"new"),
    "removexattr": lambda _, descriptor: os.removexattr(descriptor, "user.name"),
    "futimens": lambda _, descriptor: os.utime(descriptor, (1, 1)),
    "close": lambda _, descriptor: os.close(descriptor),
    "seek": lambda _, descriptor: os.lseek(descriptor, 0, os.SEEK_END),
}


def truncate_and_call(variant, path, descriptor):
    os.truncate(path, 2)
    CALLS[variant](path, descriptor)


@register_case(*CALLS)
def check_call_after_truncation(cluster, variant):
    """Such a wait ends only at its timeout of 10 s."""
    [node] = cluster.start_nodes("node", lease_seconds=20)
    path = f"{node}/file"
    write_file(path, b"data")
    write_file(f"{path}.other", b"data")
    os.setxattr(path, "user.name", b"old")
    client = cluster.start_client()
    descriptor = client.run_call(os.open, path, os.O_RDWR)
    client.run_call(Mapping.store_bytes, client.run_call(Mapping, descriptor), 0, b"x")
    # The helper then queues for the inode lock behind the call.
    helper_ids = list_descendants(cluster.node_process_ids["node"])
    signal_processes(helper_ids, signal.SIGSTOP)
    client.start_call(truncate_and_call, variant, path, descriptor)
    time.sleep(0.5)
    signal_processes(helper_ids, signal.SIGCONT)
    outcome = client.receive_outcome(9)
    expect_true(outcome in (None, "ok"), f"{variant} after truncate gives {outcome}")
