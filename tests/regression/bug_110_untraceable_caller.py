"""A node without CAP_SYS_PTRACE refuses the callers that it could serve wrongly (also bug 104)."""

import os
import signal
import time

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
from transfer_calls import NO_PTRACE_PREFIX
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
