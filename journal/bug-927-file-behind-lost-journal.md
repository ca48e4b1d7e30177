# Bug 927: a file behind a lost journal cannot be replaced online

**Found by** an independent model tester who reviewed the fix of bug 126.

**Symptom.** A node changed a file and crashed, and its journal became unreadable. `repair` and root's `rm` used to free the
name, and now give `EIO`.

**Cause.** Since that fix, only damage of the inode's own block isolates it.

**Fix.** None; it is open. Exempting only the repairing node's journal would bring bug 126 back for a temporary error of a
peer's journal, which removes a healthy file's name or a directory's attributes. That is worse than an error. The manual names
the offline repair, which the lost journal needs in any case.

**Test.** `tests/regression/bug_927_file_behind_lost_journal.py` is an expected failure.

**Cost.** The name stays unusable until the sector works or an offline repair.
