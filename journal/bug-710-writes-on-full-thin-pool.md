# Bug 710: a live node lost accepted writes on a full thin pool

**Found by** a review of the project's own records, and then shown on real mounts.

**Symptom.** If the pool was full at a background commit, a peer's read or an `fsync`, the file lost its unsynced writes,
and its descriptors gave `EIO` even after space had returned. Seed 2001070 showed the same in a publish.

**Cause.** `WriteLocks::Commit` discarded the buffer after every error but a timeout.

**Fix.** After `ENOSPC`, from a pool or from the volume, the buffer stays while the file has a valid handle, and the commit
is repeated. The loss on a full volume was not shown on real mounts.

**Open.** A file whose last `close` has failed with `ENOSPC` still loses its writes and is marked. `710.writes_outlive_failed_close` is an
expected failure; a fix must replace `710.failed_close_marks_file` and `ClosedFileLosesItsWritesAfterReportingNoSpace`, which require the reported loss.

**Attempt.** Keeping the buffer without a handle saved the writes, but a peer's read of the closed file then gave `ETIMEDOUT`. Its synced
contents would be unreadable on all peers until the pool grows, and no descriptor remains whose `close` could end that. It was not kept, since `close` has reported
these writes as failed.

**Test.** `bug_710_writes_on_full_thin_pool.py`, of which four cases fail on 653f0d1. Two unit tests required the loss and
were replaced. Three cases of `RefusedSectorTest` now cause their loss with a medium error.

**Cost.** While the writes wait, peers' calls on that file time out (bug 1072).
