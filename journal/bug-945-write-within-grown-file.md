# Bug 945: an AIO write at an offset was appended again

**Found by.** An independent model tester, who reviewed the fix of bug 110.

**Symptom.** After `ftruncate`, a thread submitted a record at offset 0 and then the same record with `RWF_APPEND`. Both
were appended.

**Cause.** Every offset from the size at the open to the current size counted as a possible append, and the search then
found the iocb of the thread's next `io_submit`.

**Fix.** Each write, truncation and allocation of the kernel inode narrows that range. A request is no append if its
thread has since sent one of another call.

**Test.** `tests/regression/bug_945_write_within_grown_file.py`.

**Cost.** None.
