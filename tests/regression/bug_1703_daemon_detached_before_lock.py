"""A daemon does not have a lock that its former ancestor has opened after starting it."""

import os

from bug_1501_passed_descriptors import start_daemon
from harness import expect_equal, read_file, register_case, write_file
from lock_calls import open_locked_file, revoke_locks
from system_calls import PAGE_SIZE


@register_case("pwrite", "store", "store_beside_newer_open")
def check_daemon_detached_before_lock(cluster, variant):
    node, peer = cluster.start_nodes("node", "peer")
    write_file(f"{peer}/log", b"older".ljust(PAGE_SIZE))
    shell, other = cluster.start_client(), cluster.start_client()
    other_lock = other.run_call(open_locked_file, f"{node}/other_lock")
    placeholder = shell.run_call(os.open, os.devnull, os.O_RDONLY)
    channel = shell.run_call(start_daemon, f"{node}/log", placeholder, variant)
    other.run_call(os.close, other_lock)
    shell.run_call(open_locked_file, f"{node}/lock")
    revoke_locks(cluster, "node")
    if variant == "store_beside_newer_open":
        other.run_call(os.open, f"{node}/log", os.O_RDWR)
    shell.run_call(os.write, channel, b"x")
    expect_equal(shell.run_call(os.read, channel, 16), b"ok", f"the daemon's {variant}")
    expect_equal(read_file(f"{peer}/log").rstrip(), b"stale", "the daemon's data")
    expect_equal(shell.get_outcome(write_file, f"{node}/new", b"x"), "EIO", "the shell's write")
