"""A Landlock sandbox that forbids removals also stops remove-tree."""

import ctypes
import os
import subprocess

from framework import CaseSkipped
from harness import (
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    set_user,
    write_file,
)
from system_calls import libc, raise_on_failure

USER_ID = 1000
# These numbers are the same on all architectures.
SYS_LANDLOCK_CREATE_RULESET, SYS_LANDLOCK_RESTRICT_SELF = 444, 446
REMOVE_DIRECTORY_RIGHT, REMOVE_FILE_RIGHT = 1 << 4, 1 << 5
MAKE_SOCKET_RIGHT = 1 << 9
PR_SET_NO_NEW_PRIVS = 38


def forbid_rights(mask):
    rights = ctypes.c_uint64(mask)
    ruleset = raise_on_failure(libc.syscall(SYS_LANDLOCK_CREATE_RULESET, ctypes.byref(rights), 8, 0))
    set_user(USER_ID)
    raise_on_failure(libc.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
    raise_on_failure(libc.syscall(SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0))


def get_exit_code(*command):
    return subprocess.run(command, capture_output=True, check=False).returncode


def remove_tree_in_sandbox(cluster, forbidden_rights):
    """Returns the exit code, and the outcome of a read of the tree's file."""
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.mkdir(f"{root}/tree")
    write_file(f"{root}/tree/file", b"data")
    os.chmod(f"{root}/tree", 0o777)
    os.chmod(root, 0o777)
    client = cluster.start_client()
    if client.get_outcome(forbid_rights, forbidden_rights) != "ok":
        raise CaseSkipped("the kernel lacks Landlock")
    exit_code = client.run_call(get_exit_code, cluster.binary, "remove-tree", f"{root}/tree")
    return exit_code, get_outcome(read_file, f"{root}/tree/file")


@register_case("files", "directories")
def check_sandbox_keeps_tree(cluster, variant):
    right = REMOVE_FILE_RIGHT if variant == "files" else REMOVE_DIRECTORY_RIGHT
    expect_equal(remove_tree_in_sandbox(cluster, right), (1, b"data"), "the result")


@register_case()
def check_other_sandbox_allows_removal(cluster):
    expect_equal(remove_tree_in_sandbox(cluster, MAKE_SOCKET_RIGHT), (0, "ENOENT"), "the result")
