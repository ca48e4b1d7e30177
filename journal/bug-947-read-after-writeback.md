# Bug 947: AIO reads gave EINTR in a process that used SQLite's WAL mode

**Found by.** An independent model tester, who reviewed the fix of bug 111.

**Symptom.** Each read after another process had opened the database failed, although nothing overlapped with it.

**Cause.** Writebacks from up to 1 s before a read counted as possible losses of its buffer.

**Fix.** They count only if they arrived during one of the thread's page reads that directly precede the request.

**Test.** `tests/regression/bug_947_read_after_writeback.py`.

**Cost.** A loss goes unnoticed if its writeback falls between the kernel's pin and the thread's next request.

**Rejected, and left open.** Counting every writeback that such a page read follows still failed a loop of store, read
and `msync`.
