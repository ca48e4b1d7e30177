"""Without a backup, the repair of the volume record drops the unused end of the last region."""

from harness import expect_equal, register_case
from lun_file import LunFile

VOLUME_RECORD_SECTORS = (8, 112)


@register_case(is_open=True)
def check_capacity_survives_both_volume_records(cluster):
    lun = LunFile(cluster, size="100G")
    expected = cluster.get_json("status")["capacity_bytes"]
    for sector in VOLUME_RECORD_SECTORS:
        lun.zero_sectors(sector)
    assert cluster.run_tool("fsck", "--repair", check=False).returncode == 1
    expect_equal(cluster.get_json("status")["capacity_bytes"], expected, "the capacity")
