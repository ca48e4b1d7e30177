# Bug 2618: a bad sector with a directory's times made its tree unreadable in snapshots

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** Each path through the directory gave `EIO` in a snapshot, although the live tree worked.

**Cause.** `SnapshotTree::ReadVersion` returned the error of the directory's state.

**Fix.** It substitutes a fixed modification time, and confirms afterwards that the snapshot still exists. [`send` refuses that time](bug-2961-backup-with-unreadable-times.md).

**Test.** `bug_2618_snapshot_below_damaged_times.py`.
