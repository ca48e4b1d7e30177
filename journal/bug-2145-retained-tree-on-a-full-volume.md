# Bug 2145: remove-tree wedged a full volume that had a snapshot

**Found by** an independent model tester, on real mounts. After the removal, every call that needed a block waited a lease period
and gave `ETIMEDOUT` instead of `ENOSPC`, until the snapshot was deleted. Files that no snapshot retained were not freed either.

**Cause.** The remover waited for a block for the garbage inode of the covered files. A wait for space awaits all pending orphans, including that tree, so it
timed out and was repeated for ever.

**Fix.** On a full volume, the remover unlinks each file of a covered directory, which allocates nothing. A step that still needs a block fails at once. Taking
the block from the volume reserve was rejected: a snapshot would retain it, and deleting that snapshot needs the reserve.

**Open.** A node learns that the volume is full from heartbeats, so a step just after that moment still waits once. In one of about 20 runs on a full volume,
`rmdir` of a directory that was empty in the snapshot gave `ENOSPC`; its cause is unknown.

The first version compared the optional `GetRemovedTree()` with an empty id, so every copy failed at once. Seeds 18, 185 and 368 of `FixedSeedTest` showed that.

**Test.** `RemoveTreeTest.RetainedTreeDoesNotPostponeEnospc` and `RemoveTreeTest.FullVolumeGetsBackWhatNoSnapshotRetains`.
