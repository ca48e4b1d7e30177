"""A lost lock fails the changes of a child, even if the holder's main thread has exited."""

import os
import platform
import threading

from harness import (
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    wait_until,
    write_file,
)
from lock_calls import open_locked_file, revoke_locks
from system_calls import libc

SYS_EXIT = 60 if platform.machine() == "x86_64" else 93


def exit_after_child():
    os.wait()
    os._exit(0)


def run_holder(node):
    descriptor = open_locked_file(f"{node}/lock")
    if os.fork() != 0:
        os.symlink(f"/proc/{os.getpid()}/status", "status")
        threading.Thread(target=exit_after_child).start()
        libc.syscall(SYS_EXIT, 0)
    try:
        os.close(descriptor)
        write_file("ready", b"")
        wait_until(lambda: os.path.exists("revoked"), "the lock is lost")
        os.symlink(str(get_outcome(os.mkdir, f"{node}/directory")), "outcome")
    finally:
        os._exit(0)


@register_case()
def check_change_by_child(cluster):
    node, _ = cluster.start_nodes("node", "peer")
    os.chdir(cluster.directory)
    holder = cluster.start_client()
    holder.run_call(os.chdir, cluster.directory)
    holder.start_call(run_holder, node)
    wait_until(
        lambda: os.path.exists("ready") and os.path.exists("status"), "the lock is held"
    )
    wait_until(
        lambda: b"FDSize:\t0" in read_file("status"), "the main thread has exited"
    )
    revoke_locks(cluster, "node")
    write_file("revoked", b"")
    wait_until(lambda: os.path.lexists("outcome"), "mkdir has returned")
    expect_equal(os.readlink("outcome"), "EIO", "the outcome of mkdir")
