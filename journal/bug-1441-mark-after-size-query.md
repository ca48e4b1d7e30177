# Bug 1441: a crash during a size query marks a synced file

**Found by** an independent model tester. Release 0.3.1 has it too.

**Symptom.** A node is killed during `fstat` or `lseek` on an `O_RDWR` descriptor, while a peer truncates the file. In 2 of about 68
trials, `rename` then gave `EIO` for the intact file. With `O_WRONLY` it never did.

**Cause.** `LowerSizeWithPin` reads a page through that handle, which takes the write lock. Recovery marks a
file with that lock, as in bug 230.

**Tried and undone.** Every pin of a file without pages omitted the write lock, as [the restoration of an idle file's size](bug-3623-restoration-marks-open-files.md) does. The test then passed 3 of 3 runs instead of 0, and so did 2,000 seeds.
But such a pin cannot serve a first page read, which fails if the file grows during the shrink. That was measured for restorations, and a truncated file usually grows at once. The false mark needs a crash, and SIGBUS would need none.

**Open.** A flag in the inode for a lock without writes would end it, at the price of a commit before the first page is served.

**Test.** `tests/regression/bug_1441_mark_after_size_query.py`, an expected failure.
