# Bugs 2601 and 2603: snapshots and quotas missed the files of a rebuilt directory

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** After `repair` of a directory and any change of `lost+found/damaged-N`, later snapshots showed later overwrites, and incremental backups omitted
them (2601). Appends to the files had no quota (2603).

**Cause.** The rebuild moved entries and left each file's `parent` at the old directory. The resolver recognized that directory only by its mode.

**Fix.** The rebuild updates each inode through `RecordMovedEntry`, and requests recounts. The old directory gets a permanent mark, for the inodes that were
unreadable. The resolver confirms a file's parent, which covers isolated files and what 0.4.0 has stored. `repair` of a file corrects its parent, and `fsck`
checks and corrects all. See [the design](repairs-and-snapshots.md).

**Test.** `bug_2601_snapshot_after_directory_repair.py`, `bug_2603_quota_after_directory_repair.py`, `RepairVersionsTest` and `RepairSequenceTest`.

**Cost.** A rebuild of 2,000 files sends 3,887 CAWs and 12,769 reads instead of 1,761 and 5,868. 1,000 first overwrites after a snapshot send 12,212 to 12,521
reads instead of 12,107 to 12,159. An unlink is unchanged.
