# Bug 1433: a restore published a file without its extended attributes

**Found by** an independent model tester, in the fix of bug 1431.

**Cause.** On a nearly full volume, `rsync` also exits with 23 after a failed `fsetxattr`. The commands linked that copy, and a repetition kept it.

**Fix.** Only the creation of directories tolerates that exit code.

**Cost.** If one file of the backup is unreadable, a directory's restore fails and restores no file.

**Test.** `tests/regression/bug_1433_restore_without_attributes.py`.

**Since 0.4.0,** [`diskbound restore`](restore-command.md) replaces those commands, and the tests run it.
