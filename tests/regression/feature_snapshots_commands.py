"""The commands on projects and snapshots, and the files below .snapshots."""

import base64
import fcntl
import json
import mmap
import os
import shutil
import struct

from harness import (
    expect_equal,
    expect_true,
    get_outcome,
    read_file,
    register_case,
    set_user,
    wait_until,
    write_file,
)
from snapshot_commands import expect_clean_volume, get_error, read_tree, run_diskbound

USER_ID = 4321
ACL_NAME = "system.posix_acl_access"


def make_acl_without_user(user_id):
    """Returns an ACL that lets everyone but `user_id` read."""
    entries = [(0x01, 6, -1), (0x02, 0, user_id), (0x04, 4, -1), (0x10, 4, -1), (0x20, 4, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def fill_project(project):
    os.makedirs(f"{project}/tiles/7")
    for index in range(100):
        write_file(f"{project}/tiles/7/{index}.png", os.urandom(index * 500))
    write_file(f"{project}/scene", os.urandom(20 << 20))
    write_file(os.fsencode(project) + b"/\xff\n", b"name")
    write_file(f"{project}/sparse", b"data")
    os.truncate(f"{project}/sparse", 1 << 22)
    os.setxattr(f"{project}/scene", "user.satellite", b"landsat")
    os.link(f"{project}/scene", f"{project}/tiles/link")
    os.symlink("../scene", f"{project}/tiles/symlink")
    os.chown(f"{project}/tiles", USER_ID, USER_ID)
    os.setxattr(f"{project}/sparse", ACL_NAME, make_acl_without_user(USER_ID))
    shutil.copy("/bin/true", f"{project}/program")


@register_case()
def check_snapshot_reverses_removal(cluster):
    root, peer = cluster.start_nodes("node", "peer", lease_seconds=20)
    run_diskbound(cluster, "project", "create", f"{root}/p/")
    fill_project(f"{root}/p")
    expected = read_tree(f"{root}/p")
    run_diskbound(cluster, "snapshot", "create", "p/@before", cwd=peer)

    result = cluster.run_command("rm", "-rf", f"{root}/p")
    expect_true("busy" in result.stderr, f"rm of the project's root printed {result.stderr!r}")
    expect_equal(os.listdir(f"{peer}/p"), [], "the live entries")
    snapshot = f"{peer}/p/.snapshots/before"
    expect_equal(read_tree(snapshot), expected, "the snapshot")
    cluster.run_command("cp", "-a", f"{snapshot}/.", f"{peer}/p").check_returncode()
    expect_equal(read_tree(f"{root}/p"), expected, "the restored tree")
    expect_equal(cluster.run_command(f"{snapshot}/program").returncode, 0, "the exit code")

    entries = {entry.name: entry.inode() for entry in os.scandir(snapshot)}
    expect_equal(entries["scene"], os.stat(f"{snapshot}/tiles/link").st_ino, "d_ino of a link")
    expect_true(os.stat(snapshot).st_ino != os.stat(f"{peer}/p").st_ino, "st_ino is the live one")
    with open(f"{snapshot}/sparse", "rb") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        expect_equal(os.lseek(file.fileno(), 0, os.SEEK_HOLE), 4096, "the first hole")
        with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            expect_equal(mapping[:5], b"data\0", "the mapped bytes")

    run_diskbound(cluster, "snapshot", "delete", f"{root}/p/.snapshots/before/")
    expect_equal(get_outcome(read_file, f"{snapshot}/scene"), "ENOENT", "a deleted snapshot")
    expect_equal(os.listdir(f"{peer}/p/.snapshots"), [], "the snapshots")
    expect_clean_volume(cluster)


@register_case()
def check_snapshot_refuses_changes_and_other_users(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    os.chmod(cluster.directory, 0o755)
    os.makedirs(f"{root}/private", mode=0o700)
    for path in ("file", "secret", "acl", "private/file"):
        write_file(f"{root}/{path}", b"data")
    os.chmod(f"{root}/secret", 0o600)
    os.setxattr(f"{root}/acl", ACL_NAME, make_acl_without_user(USER_ID))
    run_diskbound(cluster, "snapshot", "create", f"{root}@s")
    snapshot = f"{root}/.snapshots/s"
    for function, *arguments in [
        (write_file, f"{snapshot}/file", b""),
        (write_file, f"{snapshot}/new", b""),
        (os.truncate, f"{snapshot}/file", 0),
        (os.chmod, f"{snapshot}/file", 0o777),
        (os.setxattr, f"{snapshot}/file", "user.key", b""),
        (os.unlink, f"{snapshot}/file"),
        (os.mkdir, f"{root}/.snapshots/new"),
        (os.rmdir, snapshot),
        (os.rmdir, f"{root}/.snapshots"),
        (os.rename, f"{root}/.snapshots", f"{root}/renamed"),
        (os.rename, f"{root}/private", f"{root}/.snapshots"),
        (os.rename, f"{snapshot}/file", f"{root}/moved"),
        (os.rename, f"{root}/file", f"{snapshot}/moved"),
        (os.link, f"{root}/file", f"{snapshot}/link"),
        (os.symlink, "file", f"{snapshot}/link"),
    ]:
        expect_equal(get_outcome(function, *arguments), "EROFS", f"{function.__name__}{arguments}")
    expect_equal(get_outcome(os.link, f"{snapshot}/file", f"{root}/link"), "EXDEV", "a link")

    os.chmod(f"{root}/secret", 0o644)
    os.removexattr(f"{root}/acl", ACL_NAME)
    os.chmod(f"{root}/private", 0o755)
    client = cluster.start_client()
    client.run_call(set_user, USER_ID)
    expect_equal(client.get_outcome(read_file, f"{snapshot}/file"), b"data", "a public file")
    for path in (f"{snapshot}/secret", f"{snapshot}/acl", f"{snapshot}/private/file"):
        # The kernel then has the entries and pages in its caches.
        assert read_file(path) == b"data"
        expect_equal(client.get_outcome(read_file, path), "EACCES", path)
    expect_equal(client.get_outcome(os.listdir, f"{snapshot}/private"), "EACCES", "a listing")

    binary = shutil.copy(cluster.binary, f"{cluster.directory}/diskbound")
    result = cluster.run_command(binary, "snapshot", "delete", f"{root}@s", user=USER_ID)
    expect_true("only root and" in result.stderr, f"a user's deletion printed {result.stderr!r}")
    read_only = f"{cluster.directory}/read-only"
    os.mkdir(read_only)
    cluster.run_command("mount", "--bind", "-o", "ro", root, read_only).check_returncode()
    error = get_error(cluster, "snapshot", "delete", f"{read_only}@s")
    expect_true("Read-only" in error, f"a deletion through a read-only mount printed {error!r}")
    cluster.run_command("umount", read_only).check_returncode()
    expect_equal(os.listdir(f"{root}/.snapshots"), ["s"], "the snapshots")


@register_case()
def check_commands_report_projects_holds_and_schedules(cluster):
    root, peer = cluster.start_nodes("node", "peer")
    project = os.fsdecode(os.fsencode(root) + b"/p@\xff")
    for path in (project, f"{project}/nested"):
        run_diskbound(cluster, "project", "create", path)
    listed = json.loads(run_diskbound(cluster, "project", "list", "--json", cwd=root))
    expect_equal(base64.b64decode(listed[1]["path_base64"]), os.fsencode(project), "the path")

    created = json.loads(run_diskbound(cluster, "snapshot", "create", "--json", f"{project}@s"))
    expect_equal(len(created["excluded_projects"]), 1, "the number of excluded projects")
    nested = f"{project}/.snapshots/s/nested"
    expect_equal(get_outcome(os.listdir, nested), "EXDEV", "the listing of a nested project")
    run_diskbound(cluster, "snapshot", "hold", f"{project}@s")
    (listed,) = json.loads(run_diskbound(cluster, "snapshot", "list", "--json", peer))
    expect_equal((listed["id"], listed["is_held"]), (created["id"], True), "the listed snapshot")

    os.mkdir(f"{root}/plain")
    for expected, *arguments in [
        ("is held", "snapshot", "delete", f"{project}@s"),
        ("exists", "snapshot", "create", f"{project}@s"),
        ("has 1 snapshots", "project", "delete", project),
        ("project create", "snapshot", "create", f"{root}/plain@s"),
        ("DIRECTORY@NAME", "snapshot", "create", f"{root}/plain"),
        ("not in a Diskbound mount", "project", "create", f"{cluster.directory}/outside"),
    ]:
        error = get_error(cluster, *arguments)
        expect_true(expected in error, f"{arguments} printed {error!r}")
    expect_true(not os.path.exists(f"{cluster.directory}/outside"), "a failure left a directory")
    run_diskbound(cluster, "snapshot", "release", f"{project}@s")
    run_diskbound(cluster, "snapshot", "delete", f"{project}@s")

    run_diskbound(cluster, "snapshot", "schedule", peer, "--keep-daily", 2)
    (name,) = wait_until(lambda: os.listdir(f"{root}/.snapshots"), "the schedule has run")
    expect_true(name.startswith("daily-"), f"the scheduled snapshot is {name}")
    expect_clean_volume(cluster)
