"""A change through an overlay by a user outside a file's group clears its set-group-ID bit.

The control has the overlay's layers on the local filesystem.
"""

import os

import acls
from framework import CaseSkipped
from harness import expect_equal, register_case, write_file

USER_ID = 1001
OTHER_GROUP_ID = 1002


def write_and_make_executable(path):
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    write_file(path, b"program")
    os.setxattr(
        path, acls.ACCESS_ACL, acls.encode_acl(users={USER_ID: 7}, group=7, others=7)
    )


@register_case("other_group", "mounter_group")
def check_write_and_acl_clear_set_group_id(cluster, variant):
    (node,) = cluster.start_nodes("node", lease_seconds=20)
    root = cluster.directory if cluster.is_control else node
    merged = f"{cluster.directory}/merged"
    for directory in f"{root}/lower", f"{root}/upper", f"{root}/work", merged:
        os.mkdir(directory)
    write_file(f"{root}/upper/file", b"data")
    os.chown(f"{root}/upper/file", USER_ID, OTHER_GROUP_ID if variant == "other_group" else 0)
    os.chmod(f"{root}/upper/file", 0o2666)
    options = f"lowerdir={root}/lower,upperdir={root}/upper,workdir={root}/work"
    if cluster.run_command(
        "mount", "-t", "overlay", "-o", options, "overlay", merged
    ).returncode:
        raise CaseSkipped(f"overlayfs cannot have its upper directory in {root}")
    cluster.start_client().run_call(write_and_make_executable, f"{merged}/file")
    expect_equal(
        oct(os.stat(f"{merged}/file").st_mode & 0o6000), "0o0", "the set-id bits"
    )
