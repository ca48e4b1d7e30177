# 1102: a medium error failed adjacent asynchronous reads

**Suspected by** an independent model tester. The test confirms it.

**Symptom.** Of three adjacent AIO reads, only the first covered a bad sector, and all gave `EIO`.

**Cause.** The fix of [bug 206](bug-206-torn-read.md) serves adjacent requests from the version of the first, since they may be parts of one call.
It passed the first one's error on too.

**Fix.** After a failure, the next request chooses the version. The kernel fails a whole asynchronous call if one part fails, so no
successful call mixes two. Only a timeout is still shared, because each request would otherwise wait for one in turn.

**Test.** `tests/regression/bug_1102_error_of_adjacent_read.py`.
