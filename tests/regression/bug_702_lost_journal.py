"""fsck --repair of a lost journal performed a rename that had not begun."""

import fcntl
import os
import signal

from harness import expect_equal, read_file, register_case, write_file
from lun_file import LunFile, get_inode_sector


def read_files_after_repair(cluster, lun, is_running=True):
    if is_running:
        cluster.stop_node("node", signal.SIGKILL)
    lun.zero_sectors(lun.find_first_journal())
    result = cluster.run_tool("fsck", "--repair", "--hosts-were-reset", check=False)
    assert result.returncode == 1, result
    root = cluster.mount_node("node")
    return {
        entry.name: read_file(entry) for entry in os.scandir(root) if entry.is_file()
    }


def expect_files_after_repair(cluster, expected_files, mode=None):
    lun = LunFile(cluster, lease_seconds=8)
    root = cluster.mount_node("node")
    for name, contents in expected_files.items():
        write_file(f"{root}/{name}", contents)
        if mode is not None:
            os.chmod(f"{root}/{name}", mode)
    expect_equal(read_files_after_repair(cluster, lun), expected_files, "the files")


@register_case()
def check_draft_replaces_no_published_file(cluster):
    expect_files_after_repair(cluster, {"t.png": b"published", "t.png.tmp": b"draft"})


@register_case()
def check_draft_keeps_its_name(cluster):
    expect_files_after_repair(cluster, {"t.png.tmp": b"draft"})


@register_case()
def check_draft_keeps_its_name_after_chmod(cluster):
    expect_files_after_repair(cluster, {"t.png.tmp": b"draft"}, mode=0o444)


@register_case()
def check_published_file_keeps_its_name(cluster):
    lun = LunFile(cluster, lease_seconds=8)
    root = cluster.mount_node("node")
    write_file(f"{root}/t.png.tmp", b"published")
    os.rename(f"{root}/t.png.tmp", f"{root}/t.png")
    expect_equal(
        read_files_after_repair(cluster, lun), {"t.png": b"published"}, "the files"
    )


@register_case(
    "append",
    "chmod_by_peer",
    "unlink_of_second_name",
    "create_without_lock",
    "old_time",
)
def check_changed_draft_keeps_its_name(cluster, variant):
    lun = LunFile(cluster, lease_seconds=8)
    root = cluster.mount_node("node")
    path = f"{root}/t.png.tmp"
    peer = cluster.mount_node("peer") if variant == "chmod_by_peer" else None
    if variant == "create_without_lock":
        os.close(os.open(path, os.O_CREAT | os.O_RDONLY))
    if variant == "old_time":
        with open(path, "wb", buffering=0) as file:
            file.write(b"draft")
            os.utime(file.fileno(), (0, 0))
    else:
        write_file(path, b"dra" if variant == "append" else b"draft")
    if variant == "append":
        write_file(path, b"ft", "ab")
    elif variant == "unlink_of_second_name":
        os.link(path, f"{root}/link")
        os.unlink(f"{root}/link")
    elif peer is not None:
        # A running creator would soon remove the intent that the peer's lookup aborts.
        cluster.stop_node("node", signal.SIGKILL)
        os.chmod(f"{peer}/t.png.tmp", 0o444)
        cluster.stop_node("peer", signal.SIGKILL)
    files = read_files_after_repair(cluster, lun, is_running=peer is None)
    expect_equal(files, {"t.png.tmp": b"draft"}, "the files")


@register_case()
def check_empty_draft_without_lock_keeps_its_name(cluster):
    lun = LunFile(cluster, lease_seconds=8)
    os.close(
        os.open(f"{cluster.mount_node('node')}/t.png.tmp", os.O_CREAT | os.O_RDONLY)
    )
    expect_equal(read_files_after_repair(cluster, lun), {"t.png.tmp": b""}, "the files")


@register_case("chmod", "unsynced_append")
def check_changed_published_file_keeps_its_name(cluster, variant):
    lun = LunFile(cluster, lease_seconds=8)
    root = cluster.mount_node("node")
    write_file(f"{root}/t.png.tmp", b"published")
    os.rename(f"{root}/t.png.tmp", f"{root}/t.png")
    if variant == "chmod":
        os.chmod(f"{root}/t.png", 0o444)
    else:
        os.write(os.open(f"{root}/t.png", os.O_WRONLY | os.O_APPEND), b" and more")
    expect_equal(list(read_files_after_repair(cluster, lun)), ["t.png"], "the names")


@register_case()
def check_chmod_beside_unwritable_leaf(cluster):
    """The node cannot remove the rename's deferred intent from the leaf before the chmod."""
    lun = LunFile(cluster, lease_seconds=8)
    root = cluster.mount_node("node")
    leaf_sector = get_inode_sector(root) + 2
    cluster.inject_fault("--kind", "caw", "--sectors", leaf_sector, "--skip", 1, "--fail")
    write_file(f"{root}/t.png.tmp", b"draft")
    os.chmod(f"{root}/t.png.tmp", 0o444)
    cluster.stop_node("node", signal.SIGKILL)
    cluster.clear_faults()
    files = read_files_after_repair(cluster, lun, is_running=False)
    expect_equal(files, {"t.png.tmp": b"draft"}, "the files")


@register_case("flock", "chmod")
def check_replacement_survives_use_of_other_link(cluster, variant):
    """Bug 1741: a peer's transaction replaces the rename's intent on the replaced inode."""
    lun = LunFile(cluster, lease_seconds=8)
    root, peer = cluster.mount_node("node"), cluster.mount_node("peer")
    write_file(f"{root}/t.png", b"old")
    os.link(f"{root}/t.png", f"{root}/link")
    write_file(f"{root}/t.png.tmp", b"new")
    os.rename(f"{root}/t.png.tmp", f"{root}/t.png")
    if variant == "chmod":
        os.chmod(f"{peer}/link", 0o444)
    else:
        with open(f"{peer}/link", "rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH)
    cluster.stop_node("node", signal.SIGKILL)
    cluster.stop_node("peer", signal.SIGKILL)
    files = read_files_after_repair(cluster, lun, is_running=False)
    expect_equal(files, {"t.png": b"new", "link": b"old"}, "the files")
