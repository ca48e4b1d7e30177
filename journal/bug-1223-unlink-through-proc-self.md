# Bug 1223: an `unlink` through `/proc/self` blocked its directory

**Found by** reading the fix of bug 1071.

**Symptom.** While a write waited for a dead node, `unlink` of `/proc/self/fd/N/NAME` blocked the directory, as in bug 316.

**Cause.** The helper process resolved `/proc/self` to itself, and reported another directory.

**Fix.** The helper resolves the path one component at a time. `self` and `thread-self` in `/proc` name the caller, and an absolute
link target starts at the caller's root. The first fix replaced only three prefixes, and missed symbolic links to them.

**Cost.** Three system calls per component, only while a file of the same name is blocked.

**Test.** `tests/regression/bug_1223_unlink_through_proc_self.py`. Its three `symbolic_link` cases fail with the first fix.
