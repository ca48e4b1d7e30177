"""remove-tree removes the files below a read-only mount that its command does not see."""

import os

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from system_calls import libc, raise_on_failure

CLONE_NEWNS, MS_BIND, MS_REC, MS_PRIVATE = 0x20000, 0x1000, 0x4000, 0x40000


def bind_in_new_namespace(mounts, root):
    raise_on_failure(libc.unshare(CLONE_NEWNS))
    raise_on_failure(libc.mount(None, b"/", None, MS_REC | MS_PRIVATE, None))
    for source, target in mounts:
        raise_on_failure(libc.mount(source.encode(), target.encode(), None, MS_BIND, None))
    os.chroot(root)


@register_case("namespace", "bind_mount", "chroot", "file")
def check_mount_of_another_namespace_keeps_tree(cluster, variant):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    raw, alias = f"{root}/jobs/tree/raw", f"{cluster.directory}/alias"
    for directory in raw, alias, f"{root}/jobs/tree2/raw":
        os.makedirs(directory)
    write_file(f"{raw}/scene", b"scene")
    mounts = {
        "bind_mount": [(f"{root}/jobs", alias), (raw, f"{alias}/tree/raw")],
        "file": [(f"{raw}/scene", f"{raw}/scene")],
    }.get(variant, [(raw, raw)])
    process_root = f"{root}/jobs" if variant == "chroot" else "/"
    client = cluster.start_client()
    client.run_call(bind_in_new_namespace, mounts, process_root)

    result = cluster.run_command(cluster.binary, "remove-tree", f"{root}/jobs/tree")
    expect_equal(get_outcome(read_file, f"{raw}/scene"), b"scene", "the file below the mount")
    expect_equal((result.returncode, "is a mount point" in result.stderr), (1, True), "the result")
    result = cluster.run_command(cluster.binary, "remove-tree", f"{root}/jobs/tree2")
    expect_equal((result.returncode, result.stderr), (0, ""), "the result for another tree")
