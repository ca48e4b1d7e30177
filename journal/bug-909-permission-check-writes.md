# Bug 909: permission checks made creates contend for one sector

**Found by.** An independent model tester, who tried `default_permissions` before it became the default.

**Symptom.** With 24 nodes creating in one directory, each create took 5.8 compare-and-writes instead of 2.0, and a
slower node's listing timed out.

**Cause.** Each walk's GETATTR marked the directory's times as observed, and each create then had to advance them. A
listing needs the same sector to pause writers.

**Fix.** If the caller is in a system call that returns no attributes, the GETATTR reads only the directory's inode.

**Test.** `tests/regression/bug_909_permission_check_writes.py`.

**Cost.** The inspection of bug 207.

**Rejected, and left open.** A `stat` still observes every directory of its path, because a symbolic link can make any
of them the last. So does each call of a caller that cannot be inspected.
A `stat` before each create raises it from 2 to 4 compare-and-writes, which is an expected failure. No fix for that was
built: it only costs time, and a wrong guess would let a directory's time miss a change.
