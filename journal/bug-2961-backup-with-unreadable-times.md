# Bug 2961: a backup silently has the time 0 for a directory whose state is unreadable

**Found by** an independent model tester. The fix of bug 2618 caused it. In release 0.4.0, the `send` failed and its repetition was right.

**Symptom.** While the sector with a directory's times gives a medium error, snapshots show the mtime 0. `send` stores it and exits with 0.
Once the sector works again, both snapshots agree, so an incremental backup does not correct the copy.

**Promises.** Z1, Z3, N10 and B9.

**Cause.** `SnapshotTree::ReadVersion` substitutes an empty `DirectoryState`, so that the entries stay readable. `has_substituted_times` does not reach `send`.

**Fix.** The substitute is one of two reserved times. `send` fails and names the directory if the sector is unreadable, and prints a notice if a repair has given it up.
Seed 152 met the substitute too. The simulator's reader now counts it as the `EIO` that it replaces, which a fault must explain.

**Test.** `tests/regression/bug_2961_backup_with_unreadable_times.py`.
