# 204: a stopped node's kernel kept its old size

**Found by** an independent model tester (report "kernel").

**Symptom.** After the takeover of a stopped node, `sendfile` and AIO on it reported the end of a file that a peer had extended and synced.

**Cause.** The watchdog invalidated pages, but the kernel compares an offset with its size without any page or request.

**Fix.** After the pages, the watchdog raises the size to 2^56, so that every read sends a request. The node sees that in shared memory before its next request, and lowers the size as after a peer's truncation.

The first fix skipped every file with a writable handle. Those are now raised too, once their invalidation has ended, because a dirty page that remains would expose
zeros beyond the end. Bug 969 covers their appends.

**Open** for a file with an `O_APPEND` handle, a dirty page or a running page read. The kernel chooses an append's position and checks `RLIMIT_FSIZE` before any request, so a raised size gives the
position 2^56, as in bug 969, and `EINTR` for `O_APPEND` loses records (bug 225). The reply to a running page read would expose the zeros of the last page.

**Test.** `tests/regression/bug_204_size_after_takeover.py`. The read-only case fails on 9daeea5, the writable one on 653f0d1, and those with an appender, a dirty page or a page read are expected failures.

**Cost.** From 13 s without a heartbeat until the node has lowered it, `FIONREAD` and `statx` with `AT_STATX_DONT_SYNC` show the raised size.

## Since 0.4.0

Linux 6.12.119 and 7.3.6 send `sendfile` to the node, as 6.1 does, and [the host check](host-check.md) warns about the kernels between them.
The three expected failures with `sendfile` are ordinary cases.
`make test-sendfile` runs them in a guest, where they passed on 6.12.124. They skip on a kernel without the change.
`copy_file_range` compares with the cached size on every kernel, so `copy_through_appending_descriptor` stays an expected failure.
