"""fsck --repair of a lost journal performed a rename that had not begun."""

import os
import signal

from harness import expect_equal, read_file, register_case, write_file
from lun_file import LunFile


def read_files_after_repair(cluster, lun):
    cluster.stop_node("node", signal.SIGKILL)
    lun.zero_sectors(lun.find_first_journal())
    result = cluster.run_tool("fsck", "--repair", "--hosts-were-reset", check=False)
    assert result.returncode == 1, result
    root = cluster.mount_node("node")
    return {entry.name: read_file(entry) for entry in os.scandir(root) if entry.is_file()}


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


@register_case(is_open=True)
def check_draft_keeps_its_name_after_chmod(cluster):
    expect_files_after_repair(cluster, {"t.png.tmp": b"draft"}, mode=0o444)


@register_case()
def check_published_file_keeps_its_name(cluster):
    lun = LunFile(cluster, lease_seconds=8)
    root = cluster.mount_node("node")
    write_file(f"{root}/t.png.tmp", b"published")
    os.rename(f"{root}/t.png.tmp", f"{root}/t.png")
    expect_equal(read_files_after_repair(cluster, lun), {"t.png": b"published"}, "the files")
