"""A node without CAP_SYS_PTRACE refuses the callers that it could serve wrongly (also bug 104)."""

import os
import signal
import time

from framework import CaseSkipped
from harness import (
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    set_user,
    write_file,
)
from lock_calls import open_locked_file
from system_calls import UNPRIVILEGED_ID
from transfer_calls import NO_PTRACE_PREFIX, retry_after_eintr, start_node_and_peer
from unprivileged_mounts import mount_restricted_node


@register_case()
def check_untraceable_caller_opens_no_file(cluster):
    (peer,) = cluster.start_nodes("peer", lease_seconds=20)
    node = mount_restricted_node(cluster, "node", "sys_ptrace")
    traceable = cluster.start_client(NO_PTRACE_PREFIX)
    expect_equal(traceable.get_outcome(write_file, f"{node}/log", b"old"), "ok", "a traceable write")
    for name in ("log", "new"):
        expect_equal(get_outcome(write_file, f"{node}/{name}", b"x", "ab"), "EACCES", name)
    expect_equal((os.listdir(peer), read_file(f"{peer}/log")), (["log"], b"old"), "the volume")
    expect_equal(cluster.read_log("node").count("may not trace"), 1, "the number of warnings")


def start_untraceable_holder(directory):
    """Returns the ends of two pipes of a child that keeps the lock, which this process closes."""
    descriptor = open_locked_file(f"{directory}/lock")
    (request, request_end), (reply_end, reply) = os.pipe(), os.pipe()
    if os.fork() == 0:
        try:
            set_user(UNPRIVILEGED_ID)
            os.write(reply, b"x")
            os.read(request, 1)
            os.write(reply, get_outcome(os.mkdir, f"{directory}/stale").encode())
        finally:
            os._exit(0)
    os.close(descriptor)
    os.read(reply_end, 1)
    return request_end, reply_end


@register_case()
def check_untraceable_holder_is_refused_after_restart(cluster):
    cluster.create_volume(lease_seconds=20)
    node = mount_restricted_node(cluster, "node", "sys_ptrace")
    for path in (cluster.directory, node):
        os.chmod(path, 0o777)
    parent = cluster.start_client(NO_PTRACE_PREFIX)
    request, reply = parent.run_call(start_untraceable_holder, node)
    process_directory = f"/proc/{parent.process_id}/fd"
    request = os.open(f"{process_directory}/{request}", os.O_WRONLY)
    reply = os.open(f"{process_directory}/{reply}", os.O_RDONLY)
    parent.send_signal(signal.SIGKILL)
    cluster.wait_for_exit(parent.process_id)
    cluster.stop_node("node", signal.SIGKILL)
    mount_restricted_node(cluster, "node", "sys_ptrace")
    # The node searches for holders meanwhile.
    time.sleep(1)
    os.write(request, b"x")
    expect_equal(os.read(reply, 16), b"EIO", "the holder's mkdir")


@register_case(wrong_result="the contents: b'oldern',")
def check_write_with_noappend_flag(cluster):
    rwf_noappend = 0x20
    node, peer = start_node_and_peer(cluster, "" if cluster.is_control else "untraceable_caller")
    write_file(f"{peer}/log", b"old")
    descriptor = os.open(f"{node}/log", os.O_WRONLY | os.O_APPEND)
    # The kernel has had the size 3, so the request equals that of an append.
    write_file(f"{peer}/log", b"er", "ab")
    outcome = get_outcome(retry_after_eintr, os.pwritev, descriptor, [b"n"], 3, rwf_noappend)
    if outcome == "ENOTSUP":
        raise CaseSkipped("RWF_NOAPPEND needs Linux 6.9")
    os.close(descriptor)
    expect_equal(read_file(f"{peer}/log"), b"oldnr", "the contents")
