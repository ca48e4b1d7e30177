# Bug 1431: one damaged subdirectory made a directory's restore restore nothing

**Found by** an independent model tester, in the fix of bug 1421.

**Cause.** `rsync` exited with 23, so the manual's commands skipped the step that links the copies, and deleted them.

**Fix.** They continue after that exit code, and fail at the end.

**Cost.** None.

**Test.** `tests/regression/bug_1431_restore_beside_damage.py`.

**Since 0.4.0,** [`diskbound restore`](restore-command.md) replaces those commands, and the tests run it.
