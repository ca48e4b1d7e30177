"""While a local process writes a file, its node's kernel keeps the mode from before a peer's chmod.

Each write makes the kernel discard the replies to running LOOKUP and GETATTR requests.
The control keeps the file open without writing.
"""

import os
import time

import acls
from harness import (
    expect_equal,
    get_outcome,
    register_case,
    set_user,
    wait_until,
    write_file,
)

USER_ID = 1000
ATTEMPT_COUNT = 20
ROUND_COUNT = 5


def append_lines(path, is_idle):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"line\n")
    while True:
        time.sleep(1) if is_idle else os.write(descriptor, b"line\n")


def open_and_close(path):
    os.close(os.open(path, os.O_RDONLY))


def list_open_outcomes(path):
    return sorted({get_outcome(open_and_close, path) for _ in range(ATTEMPT_COUNT)})


def list_access_results(path):
    return sorted({os.access(path, os.R_OK) for _ in range(ATTEMPT_COUNT)})


def start_writer_and_user(cluster, mode):
    """Returns the peer's path of the file, and a client of USER_ID on the writer's node."""
    latency = ("--latency", "1ms")
    node, peer = cluster.start_nodes("node", "peer", lease_seconds=20, server_arguments=latency)
    os.chmod(node, 0o755)
    write_file(f"{node}/log", b"")
    os.chmod(f"{node}/log", mode)
    user = cluster.start_client()
    user.run_call(os.chdir, node)
    # The user may be unable to import this module's dependencies.
    user.run_call(open_and_close, "log")
    user.run_call(set_user, USER_ID)
    cluster.start_client().start_call(append_lines, f"{node}/log", cluster.is_control)
    wait_until(lambda: os.stat(f"{node}/log").st_size > 0, "the writer has started")
    return f"{peer}/log", user


@register_case("chmod", "chown")
def check_granted_access_applies(cluster, variant):
    path, user = start_writer_and_user(cluster, 0o600)
    for _ in range(ROUND_COUNT):
        os.chmod(path, 0o644) if variant == "chmod" else os.chown(path, USER_ID, 0)
        outcomes = user.run_call(list_open_outcomes, "log")
        expect_equal(outcomes, ["ok"], "the opens after the change")
        os.chown(path, 0, 0)
        os.chmod(path, 0o600)
        wait_until(lambda: user.run_call(list_access_results, "log") == [False], "it is private")


@register_case()
def check_revoked_access_applies(cluster):
    path, user = start_writer_and_user(cluster, 0o644)
    for _ in range(ROUND_COUNT):
        os.chmod(path, 0o600)
        results = user.run_call(list_access_results, "log")
        expect_equal(results, [False], "the results of access after the chmod")
        os.chmod(path, 0o644)
        wait_until(lambda: user.run_call(list_access_results, "log") == [True], "it is readable")


@register_case("bind_mount", "local_acl")
def check_change_without_lookup_or_attributes_applies(cluster, variant):
    """A file's bind mount needs no LOOKUP, and the reply to SETXATTR has no mode."""
    path, user = start_writer_and_user(cluster, 0o600)
    local_path = name = f"{cluster.get_mount_point('node')}/log"
    if variant == "bind_mount":
        write_file(name := f"{cluster.directory}/log", b"")
        cluster.run_command("mount", "--bind", local_path, name).check_returncode()
    try:
        for permissions in (4, 0) * ROUND_COUNT:
            acl = acls.encode_acl(users={USER_ID: 4}, mask=permissions)
            os.setxattr(path if variant == "bind_mount" else local_path, acls.ACCESS_ACL, acl)
            results = user.run_call(list_access_results, name)
            expect_equal(results, [permissions == 4], "the results of access after the change")
    finally:
        if variant == "bind_mount":
            cluster.run_command("umount", name)
