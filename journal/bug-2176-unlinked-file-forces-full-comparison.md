# Bug 2176: a write to an unlinked file made send compare all files

**Found by** an independent model tester, on real mounts, before the first release of backups.

**Symptom.** A program keeps writing to a log that has been removed. The next `send -i` says that a changed directory is unknown, and reads
the whole project.

**Cause.** The copy of an inode without links has no parent.

**Fix.** It needs no hint, since the copy of the leaf shows the removal.

**Test.** `ContentsTest.test_change_of_an_unlinked_file_needs_no_full_comparison` in `tests/history/test_backup.py`.
