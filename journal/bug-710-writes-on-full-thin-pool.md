# Bug 710: a live node lost accepted writes on a full thin pool

**Found by** a review of the project's own records, and then shown on real mounts.

**Symptom.** If the pool was full at a background commit, a peer's read or an `fsync`, the file lost its unsynced writes,
and its descriptors gave `EIO` even after space had returned. Seed 2001070 showed the same in a publish.

**Cause.** `WriteLocks::Commit` discarded the buffer after every error but a timeout.

**Fix.** After `ENOSPC`, from a pool or from the volume, the buffer stays while the file has a valid handle, and the commit
is repeated. A file whose last `close` has failed with `ENOSPC` still loses its writes and is marked. Keeping those too
would leave a lock and its memory behind for each failed publish. The loss on a full volume was not shown on real mounts.

**Test.** `bug_710_writes_on_full_thin_pool.py`, of which four cases fail on 653f0d1. Two unit tests required the loss and
were replaced. Three cases of `RefusedSectorTest` now cause their loss with a medium error.

**Cost.** While the writes wait, peers' calls on that file time out, and local reads of those bytes give `ENOSPC`.
