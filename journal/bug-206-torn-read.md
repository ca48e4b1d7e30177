# Bug 206: a large asynchronous or vectored read mixed two versions

**Found by.** The manual listed it; an independent model tester reproduced it in the kernel report.

**Symptom.** Beside a writer, 4 to 30 of 30 reads of 8 MiB had an end that was newer than their start. So had a `readv`
of 1,000 buffers beside local writes.

**Cause.** The parts of an asynchronous read were served independently. A small part of a file with uncommitted writes
had no version to pass on.

**Fix.** The first part waits until its thread has finished submitting, and all adjacent parts that have arrived by then
share its version. If that cannot be established, a later adjacent read of a changed file gives EINTR, which makes a
synchronous call short. A read of uncommitted data inspects its caller, and commits first if the call has more parts.

**Test.** `tests/regression/bug_206_torn_read.py`, which also requires complete results.

**Cost.** An inspection for each read of 1 MiB, and for each read of at least 256 bytes of a file with uncommitted local
writes. A submitter that never sleeps delays a large read by 10 ms of its CPU time.

**Rejected, and left open.** Without `FUSE_ASYNC_DIO`, io_uring repeats a short read at the same offset. A read of over
256 small buffers can still be torn if it is asynchronous or its caller cannot be inspected.

**Failed attempt.** Treating every read of at least 256 bytes as a first part fixed the asynchronous case. But every such read was
inspected, and an AIO read of 4 KiB whose submitter polls took 11.7 ms instead of 44 µs. It occupies a worker meanwhile, which path walks also need.

Without an inspection, the parts of a `readv` equal the requests of consecutive reads, which must see a write in between. No reply suits both, and
`EINTR` would fail every sequential reader of a changing file. `asynchronous_readv` is an expected failure, which [ext4 shares](kernel-limits.md#what-ext4-shares). Since 0.4.0, [hidden callers are refused](hidden-callers.md).
