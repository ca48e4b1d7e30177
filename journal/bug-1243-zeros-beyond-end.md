# 1243: `sendfile` returns zeros beyond the end after a truncation and an append (open)

- **Found by** an independent model tester, without a fault. Release 0.3.1 has it too.
- **Symptom.** `sendfile` returned 4,096 bytes of a file of 106. In 4 of 111 rounds, the zeros remained after all writers had stopped.
- **Cause,** inferred. The append took its offset before the kernel's size was lowered. After its reply, its thread waits for a page read, whose shrink thus
  precedes the thread's raise of the size to the stale end. See bug 1241.
- **No fix was built.** The page read cannot wait for the thread that waits for it. Repeating the shrink once the inode lock is free would shorten the interval, but not close it.
- **Test.** `regression.1243`, an expected failure.
