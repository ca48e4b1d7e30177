# Bug 947: AIO reads gave EINTR in a process that used SQLite's WAL mode

**Found by.** An independent model tester, who reviewed the fix of bug 111.

**Symptom.** Each read after another process had opened the database failed, although nothing overlapped with it.

**Cause.** Writebacks from up to 1 s before a read counted as possible losses of its buffer.

**Fix.** They count only if a page read by the same thread came between them and the request.

**Test.** `tests/regression/bug_947_read_after_writeback.py`.

**Cost.** A loss goes unnoticed if its whole writeback falls between the kernel's pin and its request, and the buffer
needs no page read afterwards.
