# Bug 1382: the restore of a directory replaced a newer file with a hard link

**Found by** a test for the fix of [bug 1381](bug-1381-directory-restore-keeps-partial-file.md).

**Symptom.** Two names were hard links in the backup, and separate, newer files on the volume. After step 3 of "A sector fails", one had the other's contents.

**Cause.** `cp --archive` preserves links even where `--update` skips the copy.

**Fix and cost.** As for bug 1381: the step skips every existing file.

**Test.** `test_restore_of_a_directory_adds_only_missing_entries` in `tests/history/test_runbook.py`, which fails with the old command.

**Since 0.4.0,** [`diskbound restore`](restore-command.md) replaces those commands, and the tests run it.
