# 939: a busy creator blocked a peer's append

**Found by** an independent model tester, in the fix of 108.

**Cause.** The reply to a CREATE counted as pending until its thread slept or had used 50 ms of CPU time. A computing process with nice 19 on a busy CPU needed longer than the peer's timeout for that.

**Fix.** The reply also counts as applied once the kernel has the new inode.

**Test.** `tests/regression/bug_939_busy_creator.py`.
