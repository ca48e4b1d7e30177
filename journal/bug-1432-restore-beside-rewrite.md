# Bug 1432: a file's restore overwrote data that was written during its copy

**Found by** an independent model tester.

**Cause.** The check of bug 1421 compared only the inode number, which a rewrite in place keeps.

**Fix.** It also compares the change time. The race between that check and the `mv` remains, as in bug 1421.

**Cost.** None.

**Test.** `tests/regression/bug_1432_restore_beside_rewrite.py`.

**Since 0.4.0,** [`diskbound restore`](restore-command.md) replaces those commands, and the tests run it.
