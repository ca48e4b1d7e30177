# Bug 1441: a crash during a size query marks a synced file

**Found by** an independent model tester. Release 0.3.1 has it too.

**Symptom.** A node is killed during `fstat` or `lseek` on an `O_RDWR` descriptor, while a peer truncates the file. In 2 of about 68
trials, `rename` then gave `EIO` for the intact file. With `O_WRONLY` it never did.

**Likely cause,** by reading. `LowerSizeWithPin` reads a page through that handle, which takes the write lock. Recovery marks a
file with that lock, as in bug 230.

**Open.** No fix was tried.

**Test.** `tests/regression/bug_1441_mark_after_size_query.py`, an expected failure.
