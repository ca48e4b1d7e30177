"""A restore must complete a directory, and keep its intact files."""

import os
import shutil

from harness import expect_equal, read_file, register_case, write_file
from restores import (
    ROOT_BUCKET_INDEX,
    STATE_INDEX,
    create_backup,
    create_directory,
    damage_and_repair,
    run_restore,
)


@register_case()
def check_interrupted_copy_is_completed(cluster):
    root, peer = create_directory(cluster)
    data = os.urandom(4 << 20)
    write_file(f"{root}/tiles/7/scene", data)
    create_backup(cluster, root)
    damage_and_repair(cluster, root, ROOT_BUCKET_INDEX)
    if not cluster.is_control:
        # SIGXFSZ stands for Ctrl-C, ENOSPC or a crash.
        prefix = ["prlimit", "--core=0", f"--fsize={1 << 20}"]
        assert run_restore(cluster, root, prefix=prefix).returncode != 0
    assert run_restore(cluster, root).returncode == 0
    cluster.run_tool("scrub")
    expect_equal(len(read_file(f"{peer}/tiles/7/scene")), len(data), "the restored size")


@register_case()
def check_replaced_hard_links_are_kept(cluster):
    root, peer = create_directory(cluster)
    write_file(f"{root}/tiles/7/a", b"blank")
    if cluster.is_control:
        write_file(f"{root}/tiles/7/b", b"blank")
    else:
        os.link(f"{root}/tiles/7/a", f"{root}/tiles/7/b")
    create_backup(cluster, root)
    for name in "ab":
        write_file(f"{root}/tiles/7/new", f"new {name}".encode())
        os.rename(f"{root}/tiles/7/new", f"{root}/tiles/7/{name}")
    damage_and_repair(cluster, root, STATE_INDEX)
    assert run_restore(cluster, root).returncode == 0
    contents = [read_file(f"{peer}/tiles/7/{name}") for name in "ab"]
    expect_equal(contents, [b"new a", b"new b"], "the contents")


@register_case()
def check_file_with_earlier_time_is_kept(cluster):
    root, peer = create_directory(cluster)
    write_file(f"{root}/tiles/7/scene", b"old")
    create_backup(cluster, root)
    write_file(f"{root}/tiles/7/new", b"new")
    if not cluster.is_control:
        # As tar, rsync -t, cp -p and mv do.
        os.utime(f"{root}/tiles/7/new", (1e9, 1e9))
    os.rename(f"{root}/tiles/7/new", f"{root}/tiles/7/scene")
    damage_and_repair(cluster, root, STATE_INDEX)
    assert run_restore(cluster, root).returncode == 0
    expect_equal(read_file(f"{peer}/tiles/7/scene"), b"new", "the contents")


@register_case()
def check_mode_of_intact_subdirectory_is_kept(cluster):
    root, peer = create_directory(cluster)
    os.chmod(f"{root}/tiles/7", 0o700 if cluster.is_control else 0o777)
    create_backup(cluster, root)
    os.chmod(f"{root}/tiles/7", 0o700)
    damage_and_repair(cluster, root, STATE_INDEX)
    assert run_restore(cluster, root).returncode == 0
    expect_equal(oct(os.stat(f"{peer}/tiles/7").st_mode & 0o777), "0o700", "the mode")


@register_case()
def check_replacements_of_subdirectories_are_kept(cluster):
    root, peer = create_directory(cluster)
    for name in "link", "file", "missing":
        os.mkdir(f"{root}/tiles/7/{name}", 0o710)
        write_file(f"{root}/tiles/7/{name}/scene", b"old")
    create_backup(cluster, root)
    for name in "link", "file", "missing":
        shutil.rmtree(f"{root}/tiles/7/{name}")
    os.mkdir(f"{root}/outside")
    os.symlink("../../outside", f"{root}/tiles/7/link")
    write_file(f"{root}/tiles/7/file", b"new")
    assert run_restore(cluster, root).returncode == 0
    expect_equal(os.listdir(f"{peer}/tiles/7/link"), [], "the entries of the link's target")
    expect_equal(read_file(f"{peer}/tiles/7/file"), b"new", "the newer file")
    expect_equal(read_file(f"{peer}/tiles/7/missing/scene"), b"old", "the restored file")
    expect_equal(oct(os.stat(f"{peer}/tiles/7/missing").st_mode & 0o777), "0o710", "the mode")
