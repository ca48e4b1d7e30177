# Bug 202: asynchronous reads returned overwritten data

**Found by.** Independent model testers, in the data and history reports.

**Symptom.** A thread that waited for AIO in a `read` of an eventfd got the old contents in 31 of 31 reads, seconds
after a peer's `fsync`.

**Cause.** `SplitReads` took that `read` for the origin of the request, and so the request for a later part, which gets
the first part's version.

**Fix.** As for bug 109. An asynchronous read that ends late also no longer replaces the record of its thread's later
read.

**Test.** `tests/regression/bug_202_stale_asynchronous_read.py`.

**Cost.** One `statx` per inspection.
