"""A volume whose sectors a case can read and overwrite, as dd does on a real LUN."""

import itertools
import os
import re
import signal

SECTOR_SIZE = 512
SECTORS_PER_BLOCK = 8
SLOT_TABLE_SECTOR = 256
# The header, the pool records, the orphan queue and the open file lists.
SLOT_AREA_SECTOR_COUNT = 8 + 64 + 512 + 72
JOURNAL_RECORD_TYPE = 21
KEY_LIST_RECORD_TYPE = 23
BACKUP_AREA_FIELD_OFFSET = 121


class LunFile:
    def __init__(self, cluster, lease_seconds=20, size="64M"):
        cluster.start_server(size=size, is_persistent=True)
        cluster.run_tool("mkfs", "--slots", 4, "--lease-period", f"{lease_seconds}s")
        self.descriptor = os.open(f"{cluster.directory}/lun/segment-000", os.O_RDWR)
        self.size = size

    def restart_server(self, cluster):
        """Empties the server's log, so that the file has all sectors."""
        os.kill(cluster.server_process_id, signal.SIGTERM)
        cluster.wait_for_exit(cluster.server_process_id)
        cluster.start_server(size=self.size, is_persistent=True)

    def read_record_body(self, sector):
        header_size = 40
        return os.pread(self.descriptor, SECTOR_SIZE, sector * SECTOR_SIZE)[header_size:]

    def find_backup_area(self):
        """Returns the sector of the root inode's mirror, which the other backups follow."""
        return int.from_bytes(os.pread(self.descriptor, 6, BACKUP_AREA_FIELD_OFFSET), "little")

    def find_first_journal(self):
        return self.find_first_record(JOURNAL_RECORD_TYPE)

    def find_first_record(self, record_type):
        return next(
            sector
            for sector in itertools.count(SLOT_TABLE_SECTOR)
            if self.read_record_body(sector)[0] == record_type
        )

    def list_key_sectors(self):
        """Returns the key lists that a node has written."""
        # The allocation id is 0, and the body starts with its type and a small incarnation.
        pattern = re.compile(b".{8}\0{8}.{24}%c[^\0]\0{3}" % KEY_LIST_RECORD_TYPE, re.DOTALL)
        return [
            sector
            for sector in range(os.fstat(self.descriptor).st_size // SECTOR_SIZE)
            if pattern.match(os.pread(self.descriptor, SECTOR_SIZE, sector * SECTOR_SIZE))
        ]

    def zero_sectors(self, first_sector, sector_count=1):
        os.pwrite(self.descriptor, bytes(sector_count * SECTOR_SIZE), first_sector * SECTOR_SIZE)


def get_inode_sector(path):
    return os.stat(path).st_ino * SECTORS_PER_BLOCK
