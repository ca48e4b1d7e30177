# Bug 2607: `scan` omitted the tree of a renamed directory

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** A directory that a peer renamed within its parent was missing, with exit code 0. If another directory took its name,
that one was listed twice.

**Cause.** The scan opened the listed name later, and took `ENOENT` for a removal.

**Fix.** It compares the inode number of what it has opened. If that differs or the name is gone, it looks for the number in a new
listing of the parent, which the parent's other subdirectories share.

**Test.** `tests/regression/bug_2607_scan_misses_renamed_directory.py`.

**Cost.** One `statx` per directory, which the kernel answers without the node.
