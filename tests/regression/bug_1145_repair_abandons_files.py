"""fsck --repair after the start of the LUN was overwritten with zeros, as by `dd bs=1M count=N`."""

import os

from harness import expect_equal, read_file, register_case, write_file
from lun_file import SLOT_AREA_SECTOR_COUNT, SLOT_TABLE_SECTOR, LunFile

# Its last region has several groups, so mkfs writes the record of the last one.
LUN_SIZE = "20004M"
SLOT_COUNT = 4
REGION_TABLE_SECTOR = SLOT_TABLE_SECTOR + SLOT_COUNT * (1 + SLOT_AREA_SECTOR_COUNT)


def read_contents(root):
    return sorted(
        read_file(f"{parent}/{name}").rstrip(b"\0")
        for parent, _, names in os.walk(root)
        for name in names
    )


@register_case("all_regions", "all_but_last_region")
def check_intact_files_are_salvaged(cluster, variant):
    """The journals, the group records, the inodes and the data stay intact."""
    lun = LunFile(cluster, size=LUN_SIZE)
    mount = cluster.mount_node("node")
    for directory in range(3):
        os.mkdir(f"{mount}/{directory}")
        for index in range(200):
            name = f"{directory}/tile-{index}"
            write_file(f"{mount}/{name}", name.encode().ljust(32768, b"\0"))
    for index in range(0, 200, 10):
        os.unlink(f"{mount}/0/tile-{index}")
    expected = read_contents(mount)
    block_count = os.statvfs(mount).f_blocks
    cluster.stop_nodes()
    lun.restart_server(cluster)
    region_count = 0
    while any(lun.read_record_body(REGION_TABLE_SECTOR + region_count)):
        region_count += 1
    lun.zero_sectors(
        0, REGION_TABLE_SECTOR + region_count - (variant == "all_but_last_region")
    )
    result = cluster.run_tool("fsck", "--repair", "--hosts-were-reset", check=False)
    expect_equal(result.returncode, 1, "the exit code of the repair")
    cluster.mount_node("node")
    actual = read_contents(mount)
    expect_equal(len(actual), len(expected), "the file count after the repair")
    expect_equal(actual, expected, "the contents after the repair")
    expect_equal(
        os.statvfs(mount).f_blocks, block_count, "the capacity after the repair"
    )
