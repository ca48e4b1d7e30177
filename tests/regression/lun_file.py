"""A volume whose sectors a case can read and overwrite, as dd does on a real LUN."""

import itertools
import os

SECTOR_SIZE = 512
SECTORS_PER_BLOCK = 8
SLOT_TABLE_SECTOR = 256
JOURNAL_RECORD_TYPE = 21


class LunFile:
    def __init__(self, cluster, lease_seconds=20, size="64M"):
        cluster.start_server(size=size, is_persistent=True)
        cluster.run_tool("mkfs", "--slots", 4, "--lease-period", f"{lease_seconds}s")
        self.descriptor = os.open(f"{cluster.directory}/lun/segment-000", os.O_RDWR)

    def read_record_body(self, sector):
        header_size = 40
        return os.pread(self.descriptor, SECTOR_SIZE, sector * SECTOR_SIZE)[header_size:]

    def find_first_journal(self):
        return next(
            sector
            for sector in itertools.count(SLOT_TABLE_SECTOR)
            if self.read_record_body(sector)[0] == JOURNAL_RECORD_TYPE
        )

    def zero_sectors(self, first_sector, sector_count=1):
        os.pwrite(self.descriptor, bytes(sector_count * SECTOR_SIZE), first_sector * SECTOR_SIZE)


def get_inode_sector(path):
    return os.stat(path).st_ino * SECTORS_PER_BLOCK
