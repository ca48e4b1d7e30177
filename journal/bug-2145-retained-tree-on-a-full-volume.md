# Bug 2145: remove-tree wedged a full volume that had a snapshot

**Found by** an independent model tester, on real mounts. After the removal, every call that needed a block waited a lease period
and gave `ETIMEDOUT` instead of `ENOSPC`, until the snapshot was deleted. Files that no snapshot retained were not freed either.

**Cause.** The remover waited for a block for the garbage inode of the covered files. A wait for space awaits all pending orphans, including that tree, so it
timed out and was repeated for ever.

**Fix.** On a full volume, the remover unlinks each file of a covered directory, which allocates nothing. A step that still needs a block fails at once. Taking
the block from the volume reserve was rejected: a snapshot would retain it, and deleting that snapshot needs the reserve.

**Test.** `RemoveTreeTest.RetainedTreeDoesNotPostponeEnospc` and `RemoveTreeTest.FullVolumeGetsBackWhatNoSnapshotRetains`.
