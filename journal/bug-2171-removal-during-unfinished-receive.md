# Bug 2171: a resumed receive reported success for files that had been removed

**Found by** an independent model tester, on real mounts, before the first release of backups.

**Symptom.** A `receive` is interrupted, the user runs `rm -rf` on its directory and repeats it. It prints `received`, and creates the
backup's snapshot of an empty tree.

**Cause.** A marker snapshot without a staging directory meant that the extraction was complete. A checkpoint had the same fault: the
members before it were skipped unseen.

**Fix.** The trailer has an order-independent hash of what the backup changes. A resumed receive compares it with its changes since the
marker. That takes a time in proportion to the backup, and an uninterrupted receive skips it.

**Rejected.** A second marker for the completed extraction misses `rm -rf DIRECTORY/*`. Extracting all members again misses removed files of
the base.

**Test.** `InterruptionTest.test_receive_detects_removals_during_its_interruption` in `tests/history/test_backup.py`.
