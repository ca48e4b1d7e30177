# Bug 401: a deep directory tree stalled a node

**Found by.** An independent model tester, in the clients report.

**Symptom.** A user's `fchdir` calls at a depth of 60,000 blocked the event loop until a peer took the node over.

**Cause.** `ListPath` was quadratic in the depth, and each call watched every ancestor.

**Fix.** It is linear, and ends after 2,048 directories, the most that a path can have.

**Test.** `tests/regression/bug_401_deep_directory.py`.

**Cost.** A peer's rename of a more distant ancestor is not followed at once.
