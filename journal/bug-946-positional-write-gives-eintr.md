# Bug 946: positional writes gave EINTR on one node

**Found by.** An independent model tester, who reviewed the fix of bug 110.

**Symptom.** fio with libaio aborted when four jobs wrote regions of one file. Half of a hidden caller's `pwrite` calls
failed likewise.

**Cause.** The range of bug 945, and the assumption that any thread in `io_submit` without a matching iocb might be
appending.

**Fix.** As for bug 945. An `io_submit` without an appending iocb for the file also proves that the request is no
append.

**Test.** `tests/regression/bug_945_write_within_grown_file.py`.

**Cost.** None.
