# Bug 1302: `fallocate` gave `ESTALE` instead of `EIO` across a takeover

**Found by** an independent model tester.

**Symptom.** `fallocate` of a linked file with unsynced writes started while its node was paused, and gave `ESTALE` after the takeover.

**Cause.** The node answered the query for capabilities before it noticed the takeover. The kernel then sent a SETATTR without
a handle, which a retired inode answers with `ESTALE` so that a call with a path repeats its lookup.

**Fix.** That error becomes `EIO` if the thread is in `fallocate` or `copy_file_range`.

**Rejected.** `chown(path, -1, -1)` sends the same request and needs the `ESTALE`, so the request alone cannot decide. By reading,
hidden callers and io_uring therefore keep the old error.

**Test.** `tests/regression/bug_1302_fallocate_during_takeover.py`.

**Cost.** One inspection of the thread on that error path.
