# Bug 109: an AIO write at an offset was appended

**Found by.** An independent model tester, in the data report.

**Symptom.** A thread submitted a write at offset 0 and then called `pwritev2(RWF_APPEND)` on another file. In 19 of 20
files the data landed at the end.

**Cause.** The node took the flags from whichever system call the thread was in when the request was served.

**Fix.** `TransferInspector` attributes a request to a call only if the direction, the descriptor's device and inode,
and the range agree, and the thread has sent no later READ or WRITE.

**Test.** `tests/regression/bug_109_asynchronous_write_offset.py`.

**Cost.** One `statx` per inspection.

**Rejected, and left open.** Comparing only the inode number, as the first version did, leaves the same result for an
append to the same file.
