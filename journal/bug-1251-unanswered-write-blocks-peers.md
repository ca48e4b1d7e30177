# Bug 1251: an unanswered write on a full volume blocks peers

**Found by** the simulator, with seed 6057765 on 830c3ab5. It was not shown on real mounts.

**Symptom.** A node logged "unsynced writes wait for space" and kept the file's write lock. After the faults had ended, its peers'
`stat`, `open` and `rename` of the file still gave `ETIMEDOUT`.

**Cause.** An accepted write has reserved its blocks. But a data write without a reply is repeated to other blocks, and the first ones return
to the pool only after a drain. This device could not drain, and the volume had no other blocks, so each commit gave `ENOSPC`.
Since the fix of bug 710, `MayRepeatCommit` keeps the buffer and the lock while the file is open. That is intended for a full volume as well as
a full thin pool. The timeout is the remainder of bug 1072 with another trigger.

A SCSI device cannot drain while a write on a failed or removed path has no answer. Freeing space lets the commit succeed. By reading, the last `close`
also ends the wait, with `ENOSPC` and the loss of the unsynced writes.

**Tried and failed.** A prototype repeated the write to the same blocks while the pool was low. Neither this bug nor 1252 then showed in its test.
But in 10 of 2,000 seeds, such as 7100042, the first command executed after its blocks had left the pool. Any node could have freed and reused
them by then. Preventing that needs a record on the LUN, which is a change of the format.

**Rejected, by reasoning.**

- Discarding the buffer loses accepted writes, which is bug 710. Bug 1072 explains why a peer can get neither the old size nor the new one.
- Reserving each block twice covers only one lost reply, and refuses writes that fit.

**Fix.** On a LUN with reservations, the node [rotates its key](key-rotation.md), which drains the lost path. The bug remains where that is
impossible.

**Test.** `ScsiKeyRotationTest.LostPathsCostNoSpace`. For a LUN without reservations,
`UnansweredWriteSpaceTest.OpenBugPeerTimesOutWithoutDrain` is an expected failure without a drain, and passes with one.
It also requires that the write is committed after another file has been deleted.
