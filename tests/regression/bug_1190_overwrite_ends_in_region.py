"""fsck --repair after zeros have overwritten the usage counters and all records of a region."""

import os

from harness import expect_equal, get_outcome, read_file, register_case, write_file
from lun_file import SECTOR_SIZE, SLOT_TABLE_SECTOR, LunFile, get_inode_sector

LUN_SIZE_MIB = 32
LUN_SIZE = f"{LUN_SIZE_MIB}M"
# A region of this volume has one group, whose record is in its first sector.
REGION_SECTOR_COUNT = 8192


@register_case("first_region", "second_region", "separate_overwrites", "last_regions")
def check_intact_files_are_salvaged(cluster, variant):
    lun = LunFile(cluster, size=LUN_SIZE)
    mount = cluster.mount_node("node")
    inode_sectors = {}
    # Only a full volume is certain to use each region.
    while True:
        path = f"{mount}/{len(inode_sectors)}"
        contents = b"<tile %d>" % len(inode_sectors)
        if get_outcome(write_file, path, contents) != "ok":
            break
        inode_sectors[contents] = get_inode_sector(path)
        get_outcome(write_file, f"{path}.padding", b"x" * (128 << 10))
    cluster.stop_nodes()
    lun.restart_server(cluster)
    image = os.pread(lun.descriptor, LUN_SIZE_MIB << 20, 0)
    # The superblock's second copy precedes the data area.
    data_sector = image.rindex(image[:SECTOR_SIZE]) // SECTOR_SIZE + 1
    end_sector = data_sector + REGION_SECTOR_COUNT * (variant == "second_region") + 1
    group_sectors = range(data_sector, LUN_SIZE_MIB * 10**6 // SECTOR_SIZE, REGION_SECTOR_COUNT)
    separate_sectors = {"separate_overwrites": group_sectors[:1], "last_regions": group_sectors[2:]}
    for sector in separate_sectors.get(variant, []):
        lun.zero_sectors(sector)
        # The first overwrite spares the second copy.
        end_sector = data_sector - 1
    lun.zero_sectors(SLOT_TABLE_SECTOR, end_sector - SLOT_TABLE_SECTOR)
    lun.zero_sectors(0, 128)
    expected = {
        contents
        for contents, sector in inode_sectors.items()
        if min(sector, image.index(contents) // SECTOR_SIZE) >= end_sector
    }
    result = cluster.run_tool("fsck", "--repair", "--hosts-were-reset", check=False)
    expect_equal(result.returncode, 1, "the exit code of the repair")
    cluster.mount_node("node")
    actual = {
        get_outcome(read_file, f"{parent}/{name}")
        for parent, _, names in os.walk(mount)
        for name in names
    }
    expect_equal(len(expected - actual), 0, "the count of lost intact files")
