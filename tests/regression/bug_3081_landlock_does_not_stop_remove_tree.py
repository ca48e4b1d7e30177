"""A security module sees only an ioctl of remove-tree, and not the removals.

The control makes the mode of the parent directory refuse the removal too.
"""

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
PR_SET_NO_NEW_PRIVS = 38


def forbid_removals():
    rights = ctypes.c_uint64(REMOVE_DIRECTORY_RIGHT | REMOVE_FILE_RIGHT)
    ruleset = raise_on_failure(libc.syscall(SYS_LANDLOCK_CREATE_RULESET, ctypes.byref(rights), 8, 0))
    set_user(USER_ID)
    raise_on_failure(libc.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
    raise_on_failure(libc.syscall(SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0))


def get_exit_code(*command):
    return subprocess.run(command, capture_output=True, check=False).returncode


@register_case(wrong_result="the file after remove-tree: 'ENOENT'")
def check_sandbox_keeps_tree(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.mkdir(f"{root}/tree")
    write_file(f"{root}/tree/file", b"data")
    os.chmod(f"{root}/tree", 0o777)
    os.chmod(root, 0o755 if cluster.is_control else 0o777)
    client = cluster.start_client()
    if client.get_outcome(forbid_removals) != "ok":
        raise CaseSkipped("the kernel lacks Landlock")
    assert client.run_call(get_exit_code, "rm", "-r", f"{root}/tree") == 1
    client.run_call(get_exit_code, cluster.binary, "remove-tree", f"{root}/tree")
    expect_equal(get_outcome(read_file, f"{root}/tree/file"), b"data", "the file after remove-tree")
