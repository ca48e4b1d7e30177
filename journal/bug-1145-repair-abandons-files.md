# Bug 1145: `fsck --repair` freed intact files and reported success

**Found by** an independent model tester.

**Symptom.** After zeros had overwritten the LUN up to the end of the region table, the repair salvaged few or none of 1,200 intact files.

**Causes.** Groups without a bitmap were searched only if the usage counters showed missing inodes, but those were in the zeroed
slots. The size was inferred without the group records of later regions. Unmapped groups after a region's last intact record were skipped.

**Fix.** Damaged counters count as missing inodes, in each region that has an intact group record or an owned block. The repair writes
what it has found into the bitmaps before it resets the counters, so an interruption loses nothing. Without the volume record's
backup, the last intact group record gives the size, and inodes that are found in that region raise it.

**Test.** `tests/regression/bug_1145_repair_abandons_files.py`, `RepairTest.SearchesUnmappedGroupsOfARegionThatLostAllRecords`,
`RepairInterruptionTest.KeepsDetachedFilesWithoutBitmapAndUsageCounters` and `RepairSizeTest`.
`VolumeRecordWithoutBackupCoversAllRegionsAndFiles` had required a volume to shrink to 2 groups, and now requires its original size.

**Cost.** With damaged counters, up to 2 GiB of reads per used region whose record is damaged. Inodes that were never committed can
reach `lost+found`. Without both volume records, up to 1/8,192 of the device beyond the volume is read.

**Limits.** A region that lost its record and all its group records, and has no owned block, looked unused. The second fix of bug 1190
searches it too. Unused regions at the end are dropped until a `grow` if the last group has no record: after a `grow`, or if it is first in its region.

**Without the fix.** Both regression cases fail on f544e51: 0 and 33 of 580 files remain. The unit tests were not run there.
