# 308: an append timed out with `EIO`

**Found by** the project's own records. An independent model tester (report "kernel") showed it on mounts.

**Cause.** A WRITE can be one part of an asynchronous append, whose repetition would duplicate the other parts. So every append's `ETIMEDOUT` became `EIO`.

**Fix.** The node inspects the caller, and keeps `ETIMEDOUT` for a synchronous call. If earlier parts have succeeded, the kernel returns a short count instead.

**Left.** `close` still gives `EIO`. The descriptor is gone before the node gets FLUSH, so no error of it can be retried.

**Test.** `tests/regression/bug_308_append_timeout.py`, which fails on 9daeea5.
