# 707: the kernel's own truncation was taken for `ftruncate`

**Suspected in** the project's own records, and confirmed by the test.

**Symptom.** A caller outside the node's PID namespace queries the size of `security.capability`. Its next asynchronous write fails with `EFAULT`, and the kernel's truncation then removes what a peer has synced.

**Cause.** That query is all that precedes the SETATTR of a real `ftruncate`. For a visible caller the node also checks the system call, which it cannot do here.

**Open.** The two SETATTR requests are equal. Refusing both would fail every `ftruncate` by such callers.

**A second trigger** came from the fix of 107: the first `copy_file_range` of a mount sends the query too, and no handler consumed it any more. A handler now consumes it and refuses the request. A first attempt used the header's node id, which is the source's.

**Test.** `tests/regression/bug_707_truncation_after_failed_write.py`. The explicit query by a hidden caller is an expected failure.
