# 107: `copy_file_range` discarded mapped stores

**Found by** two independent model testers (reports "history" and "data").

**Symptom.** A mapped counter lost increments beside copies to other bytes of its page, although `msync` succeeded.

**Cause.** After the reply to COPY_FILE_RANGE, the kernel removes the whole pages of the range without writeback. The node had served them again by then.

**Fix.** The node no longer implements the request, and the kernel copies by page reads and writes. Deferring page reads until the inode lock is released would
deadlock, since the kernel waits for such a page under that lock.

**Test.** `tests/regression/bug_107_copy_beside_stores.py`. On 9daeea5 it kept 124,006 of 287,221 increments.

**Cost,** not measured. A copy takes the source's page key, and its write lock if the node has it open with `O_RDWR`.
