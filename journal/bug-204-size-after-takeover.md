# 204: a stopped node's kernel kept its old size

**Found by** an independent model tester (report "kernel").

**Symptom.** After the takeover of a stopped node, `sendfile` and AIO on it reported the end of a file that a peer had extended and synced.

**Cause.** The watchdog invalidated pages, but the kernel compares an offset with its size without any page or request.

**Fix.** After the pages, the watchdog raises the size to 2^56, so that every read sends a request. The node sees that in shared memory before its next request, and lowers the size as after a peer's truncation.

**Open** for files that the node has open for writing, where an append would take its position from the raised size and exceed `RLIMIT_FSIZE`. A file with a running page read is skipped too, since its reply would expose the zeros of the last page.

**Test.** `tests/regression/bug_204_size_after_takeover.py`. The read-only case fails on 9daeea5, and the other is an expected failure.

**Cost.** From 13 s without a heartbeat until the node has lowered it, `FIONREAD` and `statx` with `AT_STATX_DONT_SYNC` show the raised size.
