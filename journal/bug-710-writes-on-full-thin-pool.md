# Bug 710: a live node lost accepted writes on a full thin pool

**Found by** a review of the project's own records, and then shown on real mounts.

**Symptom.** If the pool was full at a background commit, a peer's read or an `fsync`, the file lost its unsynced writes,
and its descriptors gave `EIO` even after space had returned. Seed 2001070 showed the same in a publish.

**Cause.** `WriteLocks::Commit` discarded the buffer after every error but a timeout.

**Fix.** After `ENOSPC`, from a pool or from the volume, the buffer stays while the file has a valid handle, and the commit
is repeated. The loss on a full volume was not shown on real mounts.

**Second fix: the last `close`.** A file whose last `close` had failed with `ENOSPC` still lost its writes, and was marked. The same held after 15 s of
write protection (bug 1505). The buffer now stays without a handle too.

| option | result |
| --- | --- |
| Discard the buffer, since `close` has reported the failure. | Peers read the synced contents at once, but few programs check `close`, and none can repeat it. This was the first choice. |
| **Keep it.** | No loss. A peer's read of that file gives `ETIMEDOUT` until the pool grows, as for an open file. An unlink on any node works, and an unmount marks the file. |

`710.writes_outlive_failed_close` fails without it. `710.failed_close_marks_file` and `ClosedFileLosesItsWritesAfterReportingNoSpace` required the loss.
`710.unmount_after_failed_close_marks_file` and `ClosedFileKeepsItsWritesAfterReportingNoSpace` replace them.

**Test.** `bug_710_writes_on_full_thin_pool.py`, of which four cases fail on 653f0d1. Two unit tests required the loss and
were replaced. Three cases of `RefusedSectorTest` now cause their loss with a medium error.

**Why a stop still loses them.** The node's memory and the LUN are the only storage, and the LUN refuses the blocks. To refuse the `write` in time, the node would have to store each write before it returns,
which it does once it has seen a refusal. Blocks that it wrote in advance would prove nothing, since an array can need new space for an overwrite. The writes were never synced, and the file is marked.

**Cost.** While the writes wait, peers' calls on that file time out (bug 1072).
