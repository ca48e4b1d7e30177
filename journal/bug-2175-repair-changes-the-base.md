# Bug 2175: an offline repair made the rest of a series unrestorable

**Found by** an independent model tester, on real mounts, before the first release of backups.

**Symptom.** `fsck --repair` drops a file whose inode is damaged. When a later backup removes its directory, `receive` fails with
`ENOTEMPTY`, on every attempt.

**Cause.** A repair copies no record, so the base loses the entry too, and even a full comparison finds no difference. The target still has
the file.

**Fix.** `receive` removes such a directory with its entries. The target's earlier snapshots keep them.

**Open.** Until then, the restored tree has the entry as it was before the damage. The known issues list that. Refusing an incremental send
would need a field of the epoch record that tells a repair from a removal on a full volume.

**Test.** `ContentsTest.test_directory_whose_file_a_repair_has_dropped_is_removed` in `tests/history/test_backup.py`.
