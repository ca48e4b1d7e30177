# Bug 1223: an `unlink` through `/proc/self` blocked its directory

**Found by** reading the fix of bug 1071.

**Symptom.** While a write waited for a dead node, `unlink` of `/proc/self/fd/N/NAME` blocked the directory, as in bug 316.

**Cause.** The helper process resolved `/proc/self` to itself, and reported another directory.

**Fix.** A leading `/proc/self`, `/proc/thread-self` or `/dev/fd` is replaced by the caller's directory in `/proc`. Other symbolic
links to these still have the old behavior.

**Test.** `tests/regression/bug_1223_unlink_through_proc_self.py`.
