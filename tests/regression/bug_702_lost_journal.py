"""fsck --repair of a lost journal performed a rename that had not begun."""

import os
import signal

from harness import expect_equal, read_file, register_case, write_file
from lun_file import LunFile


def expect_files_after_repair(cluster, expected_files):
    lun = LunFile(cluster, lease_seconds=8)
    root = cluster.mount_node("node")
    for name, contents in expected_files.items():
        write_file(f"{root}/{name}", contents)
    cluster.stop_node("node", signal.SIGKILL)
    lun.zero_sectors(lun.find_first_journal())
    result = cluster.run_tool("fsck", "--repair", "--hosts-were-reset", check=False)
    assert result.returncode == 1, result
    cluster.mount_node("node")
    files = {entry.name: read_file(entry) for entry in os.scandir(root) if entry.is_file()}
    expect_equal(files, expected_files, "the files")


@register_case()
def check_draft_replaces_no_published_file(cluster):
    expect_files_after_repair(cluster, {"t.png": b"published", "t.png.tmp": b"draft"})


@register_case(is_open=True)
def check_draft_keeps_its_name(cluster):
    expect_files_after_repair(cluster, {"t.png.tmp": b"draft"})
