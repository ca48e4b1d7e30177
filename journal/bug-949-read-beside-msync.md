# Bug 949: msync failed unrelated reads with EINTR

**Found by.** A regression case of bug 111, and an independent model tester.

**Symptom.** An AIO read into anonymous memory gave EINTR if its process called `msync` meanwhile. Outside the node's
PID namespace, `sha256sum` and `awk` failed beside any `msync`.

**Cause.** With the first fix of bug 230, a sync removed the pages that it had written back, and bug 111's check cannot
tell whether they were the read's buffer.

**Fix.** Partial. A sync [removes no pages](bug-965-sync-discards-read.md) any more.

**Test.** `tests/regression/bug_949_read_beside_msync.py`, and the unrelated reads in `bug_111_read_into_mapping.py`.

**Failed attempt.** A sync first waited up to 1 s for the reads that overlapped with its writeback. Slower ones still failed.

**A second cause.** A read also gave EINTR if the log of writebacks and page reads overflowed before its reply. Two of four io_uring reads
of 700 MiB into a mapping did so without any concurrent call, and none of four after the fix. The log now omits the page reads that follow no writeback
(`read_beside_many_page_reads`). Over 4,096 writebacks during a read still fail it. [Bug 1101](bug-1101-page-migration-fails-read.md) was a third cause.

**Left open.** A read still gives EINTR beside any other removal of its process's pages. For a caller that cannot be
inspected, nothing distinguishes an intact buffer from a lost one, so `msync` still fails its read.
An iocb or queue entry with another buffer is no proof either, since it may belong to an earlier read. Omitting the error
would bring back the loss of bug 111.
