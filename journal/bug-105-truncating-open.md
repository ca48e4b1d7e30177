# 105: `open(O_TRUNC)` left the kernel's size at 0

**Found by** an independent model tester (report "history").

**Symptom.** After a race with a write, `sendfile` copied nothing and `RWF_APPEND` overwrote synced data.

**Cause.** With `FUSE_ATOMIC_O_TRUNC`, the OPEN truncates, but the kernel sets its size to 0 again later, without a request. A write in between had raised the node's
lower bound of that size, so nothing corrected it.

**Fix.** The mount clears the flag, so the kernel sends a SETATTR under the inode lock. The special cases for a truncating OPEN are deleted. A CREATE still truncates
a file that a peer has put under its name meanwhile. If that file has pages on this node, it now answers ESTALE first, and the kernel repeats the open; that race has no test.

**Test.** `tests/regression/bug_105_truncating_open.py`, which fails on 9daeea5.

**Cost,** not measured. `O_TRUNC` of an existing file takes a second request, and releases the write lock before the first write.
