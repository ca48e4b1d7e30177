# Bug 1136: an asynchronous write escaped a lost lock

**Found by** an independent model tester.

**Symptom.** The holder of a lock submitted writes with io_uring or AIO while its node was paused. After the takeover they
succeeded, and replaced its successor's synced data.

**Cause.** The node looked for the lock in `/proc` of the submitting thread, and found nothing if that had exited. An idle worker
of io_uring exits after 5 s. A read after a lost range lock had the same gap.

**Fix.** The transfer of an exited thread has the lost locks of every process that may share its handle: the opener, the opener's
descendants, and any process with a descriptor of the file. If the opener has exited too, every holder counts.

**Test.** `tests/regression/bug_1136_transfer_of_exited_thread.py`.

**Cost.** While a lost lock is open, such a transfer scans `/proc`. It can be refused although its own process has lost nothing.
