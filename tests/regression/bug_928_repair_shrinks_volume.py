"""Without a backup, the repair of the volume record dropped the unused end of the last region."""

from harness import expect_equal, register_case
from lun_file import LunFile

VOLUME_RECORD_SECTOR = 8
VOLUME_BACKUP_INDEX = 2


def expect_unchanged_capacity(cluster, variant):
    lun = LunFile(cluster, size="100G")
    if variant != "whole_device":
        cluster.run_tool("mkfs", "--force", "--slots", 4, "--size", "50G")
    if variant == "grown":
        cluster.run_tool("grow", "--size", "70G")
    expected = cluster.get_json("status")["capacity_bytes"]
    for sector in (VOLUME_RECORD_SECTOR, lun.find_backup_area() + VOLUME_BACKUP_INDEX):
        lun.zero_sectors(sector)
    assert cluster.run_tool("fsck", "--repair", check=False).returncode == 1
    expect_equal(cluster.get_json("status")["capacity_bytes"], expected, "the capacity")


@register_case("whole_device", "smaller")
def check_capacity_survives_both_volume_records(cluster, variant):
    expect_unchanged_capacity(cluster, variant)


@register_case()
def check_grown_capacity_survives_both_volume_records(cluster):
    expect_unchanged_capacity(cluster, "grown")
