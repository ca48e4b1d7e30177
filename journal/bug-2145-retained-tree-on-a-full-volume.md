# Bug 2145: remove-tree wedged a full volume that had a snapshot

**Found by** an independent model tester, on real mounts. After the removal, every call that needed a block waited a lease period
and gave `ETIMEDOUT` instead of `ENOSPC`, until the snapshot was deleted. Files that no snapshot retained were not freed either.

**Cause.** The remover waited for a block for the garbage inode of the covered files. A wait for space awaits all pending orphans, including that tree, so it
timed out and was repeated for ever.

**Fix.** On a full volume, the remover unlinks each file of a covered directory, which allocates nothing. A step that still needs a block fails at once. Taking
the block from the volume reserve was rejected: a snapshot would retain it, and deleting that snapshot needs the reserve.

**Open.** A node learns that the volume is full from heartbeats, so a step just after that moment still waits once. In one of about 20 runs on a full volume,
`rmdir` of a directory that was empty in the snapshot gave `ENOSPC`, which the last section explains.

The first version compared the optional `GetRemovedTree()` with an empty id, so every copy failed at once. Seeds 18, 185 and 368 of `FixedSeedTest` showed that.

**Test.** `RemoveTreeTest.RetainedTreeDoesNotPostponeEnospc` and `RemoveTreeTest.FullVolumeGetsBackWhatNoSnapshotRetains`.

## `rmdir` of a directory that is empty in the snapshot

That run was not repeated, but two states give its symptom each time. Unlinks on a full volume leave both.

| state | cause | result |
| --- | --- | --- |
| The leaf has removed entries for a snapshot that has since been deleted. | Its tombstone differed from the stored body, and so got a copy. | Fixed: it gets one only if a snapshot precedes one of the removals. |
| The directory has several empty buckets. | Their merge needs copies, and a garbage inode for their block. | Open. Without those, a running read of the snapshot could follow the old parent into a reused block. |

**Tests.** `CopyOnWriteTest.DirectoryIsRemovedOnAFullVolumeOnceNoSnapshotNeedsItsRemovedEntries` with a mutant, and case 2145, whose `emptied_buckets` is an expected failure.

## Bug 2407: the directory's times

An unlink on a full volume has no block for the copy of the directory's state, so the times stay. No fix was built.

| option | verdict |
| --- | --- |
| Take the block from a reserve | The snapshot retains it, and each directory needs one: bug 2652. |
| Keep the snapshot's times in trailing fields | Release 0.4.0 would show the new times in the snapshot, which needs format 4. |
| Keep the new times in trailing fields | This is the fix to try. It holds one change, so the times would still stay after a later snapshot. Each reader of snapshots, including `fsck`, must select by epoch. |

**Test.** `2145.unlink_changes_directory_times`, an expected failure.
