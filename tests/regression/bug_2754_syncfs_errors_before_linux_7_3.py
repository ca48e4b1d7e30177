"""Before Linux 7.3, one error flag of the loop device carries all results of syncfs.

`make test-sendfile` runs such kernels. The controls omit the other process and the full thin pool.
"""

import ctypes
import os
import time

from bug_116_syncfs_without_effect import call_syncfs
from bug_2755_syncfs_ignores_sigkill import KERNEL_VERSION
from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    wait_until,
)
from system_calls import libc


def write_back_loop_device(root):
    """Has the effect of the kernel's periodic writeback, which leaves an error for later calls."""
    descriptor = os.open(f"/dev/loop{os.minor(os.stat(root).st_dev)}", os.O_RDONLY)
    wait_before, write = 1, 2
    libc.sync_file_range(descriptor, ctypes.c_int64(0), ctypes.c_int64(0), wait_before | write)
    statistics_path = f"/sys/dev/block/7:{os.minor(os.stat(root).st_dev)}/inflight"
    wait_until(lambda: read_file(statistics_path).split() == [b"0", b"0"], "the write has ended")
    os.close(descriptor)


def write_bytes_slowly(descriptor):
    """Writes a byte every 50 ms until an error, for at most 10 s. Returns the accepted byte count."""
    for count in range(200):
        if get_outcome(os.write, descriptor, b"x") != 1:
            return count
        time.sleep(0.05)
    return 200


@register_case()
def check_loss_is_reported_after_other_syncfs(cluster):
    root, peer = cluster.start_nodes("node", "peer")
    job, writer = cluster.start_client(), cluster.start_client()
    directory = job.run_call(os.open, root, os.O_RDONLY)
    descriptor = writer.run_call(os.open, f"{root}/file", os.O_WRONLY | os.O_CREAT)
    writer.run_call(os.write, descriptor, b"data")
    cluster.pause_until_takeover("node")
    cluster.resume_until_rejoin("node")
    writer.get_outcome(os.close, descriptor)
    assert get_outcome(read_file, f"{peer}/file") == b"", "the write was committed"
    if not cluster.is_control:
        cluster.run_command("sync", "--file-system", root)
    expect_equal(job.get_outcome(call_syncfs, directory), "EIO", "the job's syncfs")


@register_case()
def check_syncfs_succeeds_without_loss(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    client = cluster.start_client()
    descriptor = client.run_call(os.open, f"{root}/file", os.O_WRONLY | os.O_CREAT)
    client.start_call(write_bytes_slowly, descriptor)
    if not cluster.is_control:
        cluster.inject_fault("--kind", "write", "--no-space")
    accepted_count = client.receive_outcome()
    write_back_loop_device(root)
    cluster.clear_faults()
    time.sleep(3)
    expect_equal(client.get_outcome(os.fsync, descriptor), "ok", "the fsync")
    expect_equal(client.get_outcome(os.close, descriptor), "ok", "the close")
    expect_equal(read_file(f"{root}/file"), b"x" * accepted_count, "the contents")
    directory = client.run_call(os.open, root, os.O_RDONLY)
    expect_equal(client.get_outcome(call_syncfs, directory), "ok", "the syncfs after the fsync")


@register_case(wrong_result=r"the results: \[.*'ok'" if (6, 2) <= KERNEL_VERSION < (7, 3) else None)
def check_concurrent_callers_get_the_error(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=60)
    writer, *callers = (cluster.start_client() for _ in range(4))
    directories = [caller.run_call(os.open, root, os.O_RDONLY) for caller in callers]
    descriptor = writer.run_call(os.open, f"{root}/file", os.O_WRONLY | os.O_CREAT)
    cluster.inject_fault("--kind", "write", "--no-space", "--latency", "2s")
    writer.run_call(os.write, descriptor, b"data")
    for caller, directory in zip(callers, directories):
        caller.start_call(call_syncfs, directory)
    outcomes = [caller.receive_outcome() for caller in callers]
    cluster.clear_faults()
    expect_true("ok" not in outcomes, f"the results: {outcomes}")
