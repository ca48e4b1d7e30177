# Bug 1723: `restore` did not report every damaged directory

**Found by** an independent model tester. With an unreadable state sector or block of extended attributes, and no missing
entry, `restore` exited with 0, although the manual promised `Input/output error`. Nothing is lost.

**Cause.** `VerifyEntry` took a directory's type from its entry, and read none of its records.

**Fix.** `VerifyEntry` of the name `.` runs the directory check of `repair`. `restore` requests it for each directory that it has
not created, TARGET included, reports the damage, and still visits the entries.

**Cost.** For each existing directory, two reads of its inode and one of its state, its attributes and each bucket.

**Test.** `tests/regression/bug_1723_restore_accepts_damaged_directory.py`.
