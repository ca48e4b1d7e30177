# Bug 1341: the restore of a directory overwrote intact files and modes

**Found by** an independent model tester.

**Symptom.** Step 3 of "A sector fails" kept a partial file, linked one newer file over another, overwrote a newer file that had an earlier modification time,
and changed an intact subdirectory's mode from 0700 to the backup's 0777.

**Cause.** `cp --archive --update` decides by modification times. It and `rsync --ignore-existing` both set the attributes of existing directories.

**Fix.** That of bugs [1381](bug-1381-directory-restore-keeps-partial-file.md) and 1382 covers the first three. For the fourth, `rsync` gets a list without the
existing directories. A second call sets the attributes of the damaged directory alone.

**Test.** `tests/regression/bug_1341_directory_restore.py` runs the manual's text.

**Cost.** Two `test` processes per directory of the backup. A repeated restore does not correct the attributes of a subdirectory
that the interrupted one had only just created.

**Since 0.4.0,** [`diskbound restore`](restore-command.md) replaces those commands, and the tests run it.
