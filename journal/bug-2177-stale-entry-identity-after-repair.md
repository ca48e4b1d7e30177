# Bug 2177: after a repair, incremental backups omitted changed files

**Found by** an independent model tester, on real mounts, before the first release of backups.

**Symptom.** `diskbound repair` rebuilds a directory, or `fsck --repair` moves a file to `lost+found`. Every later change of those files is
missing from `snapshot diff` and from incremental backups, also in a new series. All commands exit with 0.

**Cause.** Both repairs move entries without a change of the files' inodes, so `parent` names the previous directory. The search for hints
took a file that it did not find there for one that had moved into the project later.

**Fix.** Such a file counts as moved in only if the newer snapshot has its entry there, or the directory is younger than the base. Otherwise a
change of it makes the hints incomplete. `fsck --repair` also clears `identifies_entry` when it corrects a link count, since two entries of
one directory leave a `parent` of zero, as for a file without a name.

**Tests.** `RepairLinkCountTest`, and `ContentsTest.test_change_of_a_file_in_a_rebuilt_directory_is_sent` in `tests/history/test_backup.py`.
