# Bug 2175: an offline repair made the rest of a series unrestorable

**Found by** an independent model tester, on real mounts, before the first release of backups.

**Symptom.** `fsck --repair` drops a file whose inode is damaged. When a later backup removes its directory, `receive` fails with
`ENOTEMPTY`, on every attempt.

**Cause.** A repair copies no record, so the base loses the entry too, and even a full comparison finds no difference. The target still has
the file.

**Fix.** `receive` removes such a directory with its entries. The target's earlier snapshots keep them.

**Second fix.** The restored tree still differed from the snapshot, with exit code 0. Now [the repair copies what it changes](repairs-and-snapshots.md), so the base
stays as the receiver has it, and the comparison finds the repair's changes. A file of the base with a damaged inode counts as removed or changed. If a directory of the base is unreadable, `send -i` fails and names the remedy.
`bug_2175_backup_across_a_repair.py` tests that. A base that a repair of 0.4.0 has changed cannot be recognized.

**Test.** `ContentsTest.test_directory_whose_file_a_repair_has_dropped_is_removed` in `tests/history/test_backup.py`.

**Third fix.** A resumed receive compares a sum of hashes of names, sizes and times, and the sender knows neither of the last two for a damaged inode. So the check failed for a right result.
The sender now names the buckets of such names in the trailer, of 64, and both sides hash only the name and the type there. Omitting the check instead would have hidden a skipped removal.
It can now miss only an exchange of two names in those buckets. Release 0.4.0 ignores the field, and fails as before. `interrupted_receive_resumes` failed without this.
