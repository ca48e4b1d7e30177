"""SIGKILL ends a syncfs that waits for the LUN.

Before Linux 7.3 the caller waits uninterruptibly for the writeback of the loop device. `make
test-sendfile` runs such kernels. The control calls mkdir.
"""

import os
import signal
import time

from bug_116_syncfs_without_effect import call_syncfs
from harness import expect_equal, read_file, register_case

KERNEL_VERSION = tuple(map(int, os.uname().release.split("-")[0].split(".")[:2]))


def get_process_state(process_id):
    try:
        return read_file(f"/proc/{process_id}/stat").decode().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return "Z"


def expect_sigkill_ends_syncfs(cluster, has_other_caller):
    (root,) = cluster.start_nodes("node", lease_seconds=60)
    writer, client = cluster.start_client(), cluster.start_client()
    process_id = client.run_call(os.getpid)
    directory = client.run_call(os.open, root, os.O_RDONLY)
    descriptor = writer.run_call(os.open, f"{root}/file", os.O_WRONLY | os.O_CREAT)
    cluster.inject_fault("--initiator", "node", "--kind", "write", "--stall")
    writer.run_call(os.write, descriptor, b"data")
    if cluster.is_control:
        client.start_call(os.mkdir, f"{root}/new")
    else:
        client.start_call(call_syncfs, directory)
    if has_other_caller:
        other = cluster.start_client()
        other.start_call(call_syncfs, other.run_call(os.open, root, os.O_RDONLY))
    time.sleep(2)
    # A waiting thread is runnable whenever a timer wakes it.
    deadline = time.monotonic() + 30
    while get_process_state(process_id) not in "DS":
        assert time.monotonic() < deadline, "the call does not wait"
        time.sleep(0.1)
    os.kill(process_id, signal.SIGKILL)
    deadline = time.monotonic() + 10
    while get_process_state(process_id) != "Z" and time.monotonic() < deadline:
        time.sleep(0.1)
    state = get_process_state(process_id)
    cluster.clear_faults()
    expect_equal(state, "Z", "the state 10 s after SIGKILL")


@register_case()
def check_sigkill_ends_syncfs(cluster):
    expect_sigkill_ends_syncfs(cluster, has_other_caller=False)


@register_case(wrong_result="the state 10 s after SIGKILL: 'D'" if KERNEL_VERSION < (7, 3) else None)
def check_sigkill_ends_syncfs_beside_other_caller(cluster):
    expect_sigkill_ends_syncfs(cluster, has_other_caller=True)
