# Bug 2174: send took a directory, a device or `-` for a prefix

**Found by** an independent model tester, on real mounts, before the first release of backups.

**Symptom.** `--output /backup` exits with 0, and has written `/backup.000001.tar` to the root filesystem. `receive` reports a mistyped
parent of its directory only after it has read all archives.

**Cause.** Only a trailing slash identified a directory, and the target was first used after the verification.

**Fix.** Both are checked at the start.

**Test.** `RefusalTest.test_unusable_output_and_target_are_refused_at_once` in `tests/history/test_backup.py`.
