# Bug 2942: `grow` adds the group records that an earlier copy of the volume has left

**Found by** an independent model tester, by reading the code, and shown on real mounts.

**Symptom.** A volume is copied to a larger LUN with `dd`, grown and used there, as in a rehearsal of the array's replacement. It is then copied and grown again.
Restoring an image from before a `grow` onto the same LUN is equivalent. `fsck` finds the second copy clean, and `grow` succeeds. Ordinary writes then damage the volume:

- `fsck` exits with 4. Two runs that filled a volume of 507 MB gave 104 and 237 problems: leaked blocks, leaked inodes, bad records and cross-linked blocks.
- Writes give `ETIMEDOUT`, and the log has `damage at sector` and `shows a block in use as free`. Over 300 MB of deleted files were not reclaimed.
- `fsck --repair` brings files of the first copy back in `lost+found`.

No synced file of the second copy was lost in four runs.

**Promise.** A volume works after `dd` or replication to another LUN of at least its size, and `grow` follows if that is larger. `fsck` finds no leaked or cross-linked block.

**Cause.** Group records are in the data area, so the copy does not replace those beyond the old size, and they have the volume's key. `grow` writes only region records.
`CreateEmptyGroups` in `node/space/region_initialization.cc` takes an existing record for that of an aborted attempt, and keeps its allocated blocks.
`LoadOrCreateGroup` in `node/space/region_map.cc` prefers such a record to `Region::unwritten_groups`. Inferred: the timeouts come from the records' intents, whose stamps
name journals or sequence numbers that the second copy has not reached.

**Fix.** Before `grow` raises `group_count`, it reads the first group record of each added region, which any used region has. If that exists, it reads the region's
table, and erases each record by a compare-and-write, the first one last. It reads the volume record in between, and leaves the region alone if a concurrent `grow` has added it.
`fsck --repair` corrects a volume that 0.4.0 has grown in this way.

**Cost.** One read per 2 GiB that is added, beside the compare-and-write that each region already took. Reading every table would have been 50 GB for 400 TB.

**Second fix.** If the copied image ends inside a region's table, it replaces the first record and leaves later ones, which `grow` missed. An image can end at any sector, and the
records of mapped groups are sparse, so no sample is enough. `grow` now reads each added region's whole table: at most 256 KiB per 2 GiB, eight at a time, in the same number of commands.

**Tests.** `tests/regression/bug_2942_grow_trusts_old_group_records.py`, and `GrowTest.ErasesStaleGroupRecordAfterAnErasedOne` for the second fix.
