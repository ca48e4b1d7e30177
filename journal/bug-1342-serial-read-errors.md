# Bug 1342: an asynchronous read waited for one medium error per MiB

**Found by** an independent model tester.

**Symptom.** With an inode sector that failed after 1 s, an AIO or io_uring read of 32 MiB gave `EIO` after 32 s.

**Cause.** Since the fix of bug 1102, each part after a failed one repeated the read while it held the mutex of its batch.

**Fix.** After a failure, all parts first test their own range concurrently. Those that succeed then choose the version in the order of their offsets, as before.

**Rejected.** Sharing an error that two parts got from one sector would fail a third, intact read. Taking the version of the fastest part
would let one beyond the end of the file cut the earlier ones short.

**Test.** `tests/regression/bug_1342_serial_read_errors.py`.

**Cost.** After a failed first part, the others are read twice. The error arrives after two of its delays instead of the one before bug 1102.
