# Bug 1252: unanswered writes use up the reserve of a full volume

**Found by** the simulator, with seed 6048717 on 830c3ab5. It was not shown on real mounts. The seed passes on 782712e8, which has no fix.

**Symptom.** After the faults had ended, `removexattr` gave `ENOSPC` on a node that had just rejoined. No block was free.

**Cause.** `BlockWriter` repeats a data write without a reply to other blocks, and may take them from the volume reserve. The blocks of each
unanswered attempt stay in the node's pool, unusable until a drain, and this device could not drain. The volume had one group, and so a reserve of 16 blocks.
Refills took 7 and 6 of them. A third, for 6, failed and left the last 3 in that node's pool. The node that rejoined later had an empty pool, and needed one block.

The reserve did not go into a quarantine: all 16 blocks were free after the last takeover by a peer. The tail merge of bug 1150 ran only long before that.

**Tried and failed.** Three prototypes were built.

- Denying the volume reserve after an unanswered write costs accepted writes. In the test's scenario, `fsync` then failed after 6 lost replies;
  it now survives 8. Such writes block peers (bug 1251), and are lost at the last `close` (bug 710).
- Resending a write to its own blocks until the device answers, and only then moving it, survived 32 lost replies in a row. But by reading, one lost
  reply for each of several writes still takes the reserve, and a write to a sector that never answers would no longer move.
- Keeping the data in the same blocks is unsafe, as bug 1251 shows.

**Rejected, by reasoning.** Returning the blocks of a failed refill would have left 3 in this seed. But successful refills can take all 16.

**Fix.** On a LUN with reservations, the node [rotates its key](key-rotation.md), which drains the lost path. The bug remains where that is
impossible.

**Test.** `ScsiKeyRotationTest.LostPathsCostNoSpace`. For a LUN without reservations,
`UnansweredWriteSpaceTest.OpenBugRetriesExhaustVolumeReserveWithoutDrain` is an expected failure without a drain, and passes with one.
It also requires that `removexattr` works after a file has been deleted.
