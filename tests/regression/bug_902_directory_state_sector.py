"""The GETATTR of a path walk must not need the sector that holds a directory's times."""

import os

from harness import (
    expect_equal,
    get_outcome,
    read_file,
    register_case,
    set_user,
    write_file,
)


@register_case("root_inode", "root", "subdirectory")
def check_files_below_stay_readable(cluster, variant):
    writer, reader = cluster.start_nodes(
        "writer", "reader", mount_options="default_permissions", lease_seconds=20
    )
    os.makedirs(f"{writer}/a/b")
    write_file(f"{writer}/a/b/file", b"data")
    inode_sector = os.stat(f"{writer}/a" if variant == "subdirectory" else writer).st_ino * 8
    cluster.inject_fault("--sectors", inode_sector + (variant != "root_inode"), "--fail")
    expect_equal(get_outcome(read_file, f"{reader}/a/b/file"), b"data", "the contents")
    client = cluster.start_client()
    client.run_call(set_user, 1000)
    expect_equal(client.get_outcome(os.path.getsize, f"{reader}/a/b/file"), 4, "a user's stat")


@register_case()
def check_user_creates_file_below_bad_state_sector(cluster):
    [node] = cluster.start_nodes("node", mount_options="default_permissions", lease_seconds=20)
    os.chmod(node, 0o777)
    cluster.inject_fault("--sectors", os.stat(node).st_ino * 8 + 1, "--fail")
    client = cluster.start_client()
    client.run_call(set_user, 1000)
    expect_equal(client.get_outcome(os.mknod, f"{node}/file"), "ok", "the create")
