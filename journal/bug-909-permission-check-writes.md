# Bug 909: permission checks made creates contend for one sector

**Found by.** An independent model tester, who tried `default_permissions` before it became the default.

**Symptom.** With 24 nodes creating in one directory, each create took 5.8 compare-and-writes instead of 2.0, and a
slower node's listing timed out.

**Cause.** Each walk's GETATTR marked the directory's times as observed, and each create then had to advance them. A
listing needs the same sector to pause writers.

**Fix.** If the caller is in a system call that returns no attributes, the GETATTR reads only the directory's inode.

**Test.** `tests/regression/bug_909_permission_check_writes.py`.

**Cost.** The inspection of bug 207.

**The same for `stat`.** It sends one kind of request for its path and for its result, and a symbolic link can make any directory
the last. So a `stat` before each create raised that from 2 to 4 compare-and-writes. [Path walks](path-walks.md) fixed this by reading
the caller's kernel stack. A node without call counters, and a caller that cannot be inspected, still observe every directory.
