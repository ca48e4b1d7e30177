"""`repair` must not report a file as intact that `scrub` lists as damaged."""

import os

from harness import expect_equal, expect_true, read_file, register_case, write_file
from lun_file import SECTOR_SIZE, LunFile
from restores import damage_block


@register_case("medium_error", "last_extent_overwritten")
def check_file_with_damaged_data_is_isolated(cluster, variant):
    lun = LunFile(cluster)
    root = cluster.mount_node("node")
    path = f"{root}/scene"
    marker = b"the end of the scene"
    # The node has the small file in its cache, and verifies the large one in two steps.
    write_file(path, b"x" * (0 if variant == "medium_error" else 36 << 20) + marker)
    isolated_path = f"{root}/lost+found/damaged-{os.stat(path).st_ino}"
    assert cluster.run_command(cluster.binary, "repair", path).returncode == 0
    expect_equal(os.listdir(root), ["scene"], "the entries before the damage")
    if variant == "medium_error":
        damage_block(cluster, path)
    else:
        lun.restart_server(cluster)
        lun.zero_sectors(os.pread(lun.descriptor, 64 << 20, 0).index(marker) // SECTOR_SIZE)
    for repaired_path in path, isolated_path:
        result = cluster.run_command(cluster.binary, "repair", repaired_path)
        expect_true(result.returncode == 0 and "damaged-" in result.stdout, str(result))
    expect_equal(os.listdir(root), ["lost+found"], "the entries")
    cluster.run_tool("scrub")
    os.unlink(isolated_path)


@register_case()
def check_damaged_attributes_are_an_error(cluster):
    (root,) = cluster.start_nodes("node", lease_seconds=20)
    path = f"{root}/scene"
    write_file(path, b"data")
    os.setxattr(path, "user.origin", b"satellite")
    damage_block(cluster, path, "extended attributes")
    result = cluster.run_command(cluster.binary, "repair", path)
    expect_true(result.returncode == 1 and "extended attributes" in result.stderr, str(result))
    expect_equal(read_file(path), b"data", "the contents")
