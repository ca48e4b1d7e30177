"""A volume whose sectors a case can read and overwrite, as dd does on a real LUN."""

import os

SECTOR_SIZE = 512
SECTORS_PER_BLOCK = 8


class LunFile:
    def __init__(self, cluster, lease_seconds=20):
        cluster.start_server(size="64M", is_persistent=True)
        cluster.run_tool("mkfs", "--slots", 4, "--lease-period", f"{lease_seconds}s")
        self.descriptor = os.open(f"{cluster.directory}/lun/segment-000", os.O_RDWR)

    def read_record_body(self, sector):
        header_size = 40
        return os.pread(self.descriptor, SECTOR_SIZE, sector * SECTOR_SIZE)[header_size:]

    def zero_sectors(self, first_sector, sector_count=1):
        os.pwrite(self.descriptor, bytes(sector_count * SECTOR_SIZE), first_sector * SECTOR_SIZE)


def get_inode_sector(path):
    return os.stat(path).st_ino * SECTORS_PER_BLOCK
