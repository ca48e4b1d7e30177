"""The mount table of a process omits the mounts outside its root directory."""

import os

from client_library import load_library, publish_files
from harness import expect_equal, read_file, register_case, write_file


@register_case("shared", "private")
def check_read_only_mount_is_kept(cluster, variant):
    """`variant` is the client's mount namespace."""
    [mount] = cluster.start_nodes("node", lease_seconds=20)
    raw, root = f"{mount}/raw", f"{cluster.directory}/root"
    os.mkdir(raw)
    os.mkdir(root)
    write_file(f"{raw}/scene", b"original")
    cluster.run_command("mount", "--bind", "--read-only", raw, raw).check_returncode()
    client = cluster.start_client(prefix=["unshare", "--mount"] if variant == "private" else [])
    client.run_call(load_library, cluster.binary)
    client.run_call(os.chdir, mount)
    client.run_call(os.chroot, root)
    outcome = client.get_outcome(publish_files, ".", {"raw/scene": b"new", "tile": b"new"})
    expect_equal(read_file(f"{raw}/scene"), b"original", "the file beneath the mount")
    expect_equal(outcome, "EPERM" if variant == "private" else ["EXDEV", "ok"], "the batch")
