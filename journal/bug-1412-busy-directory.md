# Bug 1412: a rename onto a non-empty directory gave `EBUSY`

**Found by** an independent model tester. It was a regression of the fix of bug 1304.

**Symptom.** Of 19,197 competing renames onto a non-empty lock directory, 31 gave `EBUSY`. Such programs expect `ENOTEMPTY`.

**Cause.** `RemoveUnlessMoved` gave `EBUSY` whenever a peer had moved an open target and the kernel would not repeat the call.

**Fix.** `Rename` gives `ENOTEMPTY` if the moved directory has entries, which orders the call before the move.

**Test.** `tests/regression/bug_1412_busy_directory.py`.

**Cost.** One listing per such error. The result is also `ENOTEMPTY` if the entries were added just after the move.
`rmdir` still gives `EBUSY` if the name has been reused.
