# Bug 234: a peer's chown of a directory was missed

**Found by.** An independent model tester, in the namespace report.

**Symptom.** With `default_permissions`, the new owner's `rmdir` in a sticky directory gave EPERM.

**Cause.** A lookup returned a directory's cached inode, on the assumption that nobody uses its attributes. The kernel's
sticky check does.

**Fix.** That shortcut is deleted, also for new files.

**Test.** `tests/regression/bug_234_owner_after_peer_chown.py`.

**Cost.** A read per lookup of a directory, beside that of its entry.
