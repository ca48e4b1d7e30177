# Bug 949: msync failed unrelated reads with EINTR

**Found by.** A regression case of bug 111, and an independent model tester.

**Symptom.** An AIO read into anonymous memory gave EINTR if its process called `msync` meanwhile. Outside the node's
PID namespace, `sha256sum` and `awk` failed beside any `msync`.

**Cause.** Since the fix of bug 230, a sync removes the pages that it has written back, and bug 111's check cannot tell
whether they were the read's buffer.

**Fix.** Partial. A sync first waits for the reads that overlap with the writeback, until they are 1 s old.

**Test.** `tests/regression/bug_949_read_beside_msync.py`, and the expected failures in `bug_111_read_into_mapping.py`.

**Cost.** An `msync` can wait for another file's read.

**Rejected, and left open.** A slower read still gives EINTR, as does one beside any other removal of its process's
pages. For a caller that cannot be inspected, nothing distinguishes an intact buffer from a lost one.
