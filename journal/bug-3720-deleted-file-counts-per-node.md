# Bug 3720: a deleted file counted once per writing node

**Found by** an independent tester of the fix of [bug 2432](bug-2432-unnamed-files-share-no-limit.md) (e09f3497). No release has it.

**Symptom.** Three nodes appended to a deleted log of 15 MiB under a quota of 40 MiB, and the third got `EDQUOT`. A peer's truncation of such a file freed no quota.

**Cause.** Each node reported all blocks of each deleted file that it had written, and the reports are added.

**Fix.** A report has only the files that have never had a name, which no other node can open. Deleted files count on each node separately again, as a known issue.
Counting them once would need inode numbers in the reports, for which the usage record has no room.

**Tests.** Case 3720, which failed without the fix, and `QuotaAdmissionTest.DeletedFileWithTwoWritersCountsOnce` with the mutant `report_omits_deleted_files`.

**Cost.** None.
