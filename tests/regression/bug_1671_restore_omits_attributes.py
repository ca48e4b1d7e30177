"""A restore must reproduce its source, or name what it cannot reproduce."""

import concurrent.futures
import json
import os
import shutil
import signal
import stat
import struct

from harness import expect_equal, expect_true, read_file, register_case, write_file
from restores import (
    INODE_INDEX,
    create_backup,
    create_directory,
    damage_and_repair,
    damage_block,
    expect_equal_to_backup,
    expect_restore_succeeds,
    run_restore,
)

USER_ID = 1000
ACL_NAME = "system.posix_acl_access"


def start_import(cluster, **volume_settings):
    source = f"{cluster.directory}/backup/tiles"
    os.makedirs(source)
    return source, *cluster.start_nodes("node", "peer", lease_seconds=20, **volume_settings)


def create_varied_tree(source):
    for index in range(8):
        directory = f"{source}/{index}/nested"
        os.makedirs(directory)
        for name in "empty", "-rf", "new\nline", os.fsdecode(b"\xff\x1b"), "n" * 255:
            write_file(f"{directory}/{name}", os.urandom(5000 * index * (name != "empty")))
        os.link(f"{directory}/-rf", f"{source}/link-{index}")
        os.symlink(os.fsdecode(b"../\xfe"), f"{directory}/symlink")
        os.link(f"{directory}/symlink", f"{source}/symlink-{index}", follow_symlinks=False)
        os.mknod(f"{directory}/device", stat.S_IFCHR | 0o640, os.makedev(1, 3))
        os.mknod(f"{directory}/socket", stat.S_IFSOCK | 0o600)
        for name in ".", "-rf", "symlink", "device":
            os.lchown(f"{directory}/{name}", USER_ID, index)
            os.setxattr(f"{directory}/{name}", "trusted.index", bytes(index), follow_symlinks=False)
        os.chmod(f"{directory}/-rf", 0o6555)
        os.chmod(directory, 0o3550)
    write_file(f"{source}/large", os.urandom((3 << 20) + 1))
    with open(f"{source}/sparse", "wb") as file:
        os.pwrite(file.fileno(), b"data", 8 << 20)
        file.truncate(16 << 20)
    descriptor = os.open(source, os.O_RDONLY)
    for _ in range(20):
        os.mkdir("d" * 250, dir_fd=descriptor)
        descriptor = os.open("d" * 250, os.O_RDONLY, dir_fd=descriptor)
    os.link(f"{source}/large", "beyond_path_max", dst_dir_fd=descriptor)


@register_case()
def check_import_is_exact_and_durable(cluster):
    source, root, peer = start_import(cluster)
    create_varied_tree(source)
    first = json.loads(expect_restore_succeeds(cluster, root, "--json").stdout)
    cluster.stop_node("node", signal.SIGKILL)
    cluster.run_tool("evict", "node")
    expect_equal_to_backup(cluster, peer)
    expect_true(os.stat(f"{peer}/tiles/sparse").st_blocks < 1024, "the holes are filled")
    expect_equal(cluster.get_json("scrub")["lost_write_paths"], [], "the marked files")
    second = json.loads(expect_restore_succeeds(cluster, peer, "--json").stdout)
    expect_equal(second["kept_count"], first["created_count"], "the kept names")
    expect_equal(second["written_bytes"], 0, "the bytes that the repetition wrote")


@register_case()
def check_concurrent_restores(cluster):
    source, *mounts = start_import(cluster)
    create_varied_tree(source)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(lambda root: expect_restore_succeeds(cluster, root), mounts))

    # The slower restore can change a directory's time after the faster one has set it.
    def list_entries(top):
        arguments = ["-printf", "%P %M %U %G ", "-type", "d", "-printf", r"\0", "-o"]
        result = cluster.run_command("find", top, *arguments, "-printf", r"%n %s %T@ %l\0")
        return sorted(result.stdout.split("\0"))

    expect_equal(list_entries(f"{mounts[0]}/tiles"), list_entries(source), "the entries")


@register_case("named_reader", "denied_user")
def check_acl_is_not_dropped_silently(cluster, variant):
    source, root, _ = start_import(cluster)
    write_file(f"{source}/scene", b"data")
    user, others = (4, 0) if variant == "named_reader" else (0, 4)
    # The owner, a named user, the group, the mask and others.
    entries = [(1, 6, -1), (2, user, USER_ID), (4, others, -1), (16, 4, -1), (32, others, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(f"{source}/scene", ACL_NAME, acl)
    expect_restore_succeeds(cluster, root)
    expect_equal(os.getxattr(f"{root}/tiles/scene", ACL_NAME), acl, "the ACL")
    os.unlink(f"{root}/tiles/scene")
    expect_restore_succeeds(cluster, root, "--skip-attribute", ACL_NAME)
    expect_equal(oct(os.stat(f"{root}/tiles/scene").st_mode), "0o100600", "the mode")


@register_case()
def check_unprivileged_import(cluster):
    source, root, peer = start_import(cluster)
    os.mkdir(f"{source}/7")
    write_file(f"{source}/7/scene", b"data")
    os.link(f"{source}/7/scene", f"{source}/7/link")
    for path in f"{source}/7/scene", f"{source}/7", source:
        os.setxattr(path, "user.origin", b"satellite")
        os.chown(path, USER_ID, USER_ID)
        os.chmod(path, 0o755 if path == source else 0o550)
    os.chmod(root, 0o777)
    os.chmod(cluster.directory, 0o755)
    cluster.binary = shutil.copy(cluster.binary, cluster.directory)
    user = {"user": USER_ID, "group": USER_ID, "extra_groups": []}
    for _ in range(2):
        expect_restore_succeeds(cluster, root, **user)
        expect_equal_to_backup(cluster, peer)
    write_file(f"{source}/foreign", b"data")
    os.chmod(f"{source}/foreign", 0o4755)
    expect_true("--no-owner" in run_restore(cluster, root, **user).stderr, "no remedy is named")
    expect_equal(os.listdir(f"{peer}/tiles"), ["7"], "the entries")
    expect_restore_succeeds(cluster, root, "--no-owner", **user)
    expect_equal(oct(os.stat(f"{peer}/tiles/foreign").st_mode), "0o100755", "the mode")


@register_case("inode", "extended_attributes")
def check_rebuilt_directory_gets_its_attributes(cluster, variant):
    root, peer = create_directory(cluster)
    os.chown(f"{root}/tiles", USER_ID, USER_ID)
    os.setxattr(f"{root}/tiles", "user.origin", b"satellite")
    create_backup(cluster, root)
    if variant == "inode":
        damage_and_repair(cluster, root, INODE_INDEX)
    else:
        damage_block(cluster, f"{root}/tiles", "extended attributes")
        assert cluster.run_command(cluster.binary, "repair", f"{root}/tiles").returncode == 0
    expect_restore_succeeds(cluster, root)
    expect_equal_to_backup(cluster, peer)
    os.chmod(f"{root}/tiles", 0o700)
    expect_restore_succeeds(cluster, root)
    expect_equal(oct(os.stat(f"{peer}/tiles").st_mode), "0o40700", "an intact directory's mode")


@register_case()
def check_cached_damaged_file_is_replaced(cluster):
    root, peer = create_directory(cluster)
    write_file(f"{root}/tiles/scene", b"data")
    os.link(f"{root}/tiles/scene", f"{root}/tiles/7/link")
    create_backup(cluster, root)
    damage_block(cluster, f"{root}/tiles/scene")
    report = json.loads(expect_restore_succeeds(cluster, root, "--json").stdout)
    expect_equal(report["replaced_count"], 2, "the replaced names")
    expect_equal(read_file(f"{peer}/tiles/7/link"), b"data", "the contents")
    expect_equal(os.stat(f"{peer}/tiles/scene").st_nlink, 2, "the link count")


@register_case()
def check_full_volume_gets_no_partial_file(cluster):
    source, root, _ = start_import(cluster, size="64M", mkfs_arguments=("--slots", 4))
    write_file(f"{source}/scene", b"x" * (80 << 20))
    result = run_restore(cluster, root)
    expect_true(result.returncode == 1 and "No space" in result.stderr, f"the result is {result}")
    expect_equal(os.listdir(f"{root}/tiles"), [], "the entries")


@register_case()
def check_invalid_arguments(cluster):
    source, root, peer = start_import(cluster)
    os.mkdir(f"{root}/directory")
    write_file(f"{source}/file", b"data")
    os.symlink("directory", f"{root}/symlink")
    for *paths, expected_message in [
        (f"{source}/absent", f"{root}/new", "cannot open SOURCE"),
        (source, "", "TARGET"),
        (source, f"{root}/absent/new", "cannot open the directory of TARGET"),
        (source, f"{cluster.directory}/new", "not on a Diskbound mount"),
        (source, f"{root}/symlink", "only one of"),
        (f"{source}/file", f"{root}/directory", "only one of"),
        (root, f"{root}/directory/new", "is inside SOURCE"),
    ]:
        result = cluster.run_command(cluster.binary, "restore", *paths)
        expect_true(result.returncode == 1 and expected_message in result.stderr, str(result))
    expect_equal(os.listdir(f"{root}/directory"), [], "the entries")
    result = cluster.run_command(cluster.binary, "restore", peer, f"{root}/directory/new")
    expect_true(result.returncode == 1 and "TARGET itself" in result.stderr, str(result))


@register_case("time_last", "write_last")
def check_modification_time_of_unnamed_file(cluster, variant):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    descriptor = os.open(root, os.O_TMPFILE | os.O_WRONLY)
    os.write(descriptor, b"data")
    os.utime(descriptor, (1, 2))
    if variant == "write_last":
        os.write(descriptor, b"more")
    os.link(f"/proc/self/fd/{descriptor}", "file", dst_dir_fd=os.open(root, os.O_RDONLY))
    is_time_kept = os.stat(f"{peer}/file").st_mtime == 2
    expect_equal(is_time_kept, variant == "time_last", "the file has the time from futimens")
