# Bug 3900: a checkpoint found no record in a queue that had room

**Found by** `RemovalProgressTest.ManyTreesLeaveRoomForUnlinks`, after unrelated changes had shifted its timing at 6dc90d18.

**Symptom.** From the 273rd call on, each `RemoveTree` gave `ETIMEDOUT`, for over an hour of virtual time. The allocation log was full, although the queue had only 39 of its 156 entries.

**Cause.** A block must not go to a record in which its owner still tracks an earlier entry. `AppendOrphans` skipped a record if that held for *any* block of the checkpoint, and reported
a full queue once it had skipped all. A spilled tree that is detached again is such a block. By reading, its old entry stays tracked while the tree is being removed, and that removal needs the log.

The test's queue has 4 records. With the default of 512, nearly all others would have to be full. That was not reproduced.

**Fix.** The exclusion applies to each block separately. A checkpoint without such a block fills the records as before.

**Test.** `OrphanQueueTest.CheckpointSucceedsIfEachRecordTracksOneOfItsBlocks` fails without the fix. With the fix on 6dc90d18, the first test passes too. The mutant `requeued_block` covers the exclusion.

**Cost.** No further command, except that a checkpoint with such a block can write one more record. Not measured.
