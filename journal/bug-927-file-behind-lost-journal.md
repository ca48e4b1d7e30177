# Bug 927: a file behind a lost journal cannot be replaced online

**Found by** an independent model tester who reviewed the fix of bug 126.

**Symptom.** A node changed a file and crashed, and its journal became unreadable. `repair` and root's `rm` used to free the
name, and now give `EIO`.

**Cause.** Since that fix, only damage of the inode's own block isolates it.

**Fix.** A file is also isolated if reading its inode meets a journal that is readable but invalid, which lasts until an offline
repair. A medium error may be temporary, so it still fails the repair until the operator zeroes the sector.

**Test.** `tests/regression/bug_927_file_behind_lost_journal.py` covers both.

**Cost.** None. A directory still needs the offline repair, because a rebuild would lose its attributes
(`repair_of_undecided_directory`, an expected failure).
