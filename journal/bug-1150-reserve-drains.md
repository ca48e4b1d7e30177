# Bug 1150: shortening files used up the reserve of a full volume

**Found by** an independent model tester.

**Symptom.** On a full volume of 100 MB, about the 355th truncation by one byte gave `ENOSPC`, and `flock` then `ENOLCK`.

**Cause.** The last block is rewritten as an extent of its own. A sixth extent needs a tree node from the reserve, and frees nothing.

**Fix.** While the pool is low, a second commit copies the last block back to the address that the first has freed, joins it with the
preceding extent, and frees the tree node. A failure of that commit does not fail the truncation.

**Limit.** The second commit is skipped if the freed block has not entered the node's pool, or another call has taken it first. That
truncation keeps its tree node.

**Rejected.** Leaving the last block unchanged breaks the format, in which the bytes beyond the size are zero. Rewriting the whole extent needs up to
32 contiguous free blocks. A floor in `VolumeReserve::RefillPool` would make truncations fail sooner.

**Test.** `tests/regression/bug_1150_reserve_drains.py`.

**Cost.** While the pool is low, a truncation within a block takes a read of up to 128 KiB, a write and up to two more commits.

## Hole punches

**Symptom.** A second tester used the reserve up with about 350 hole punches of one byte, which get no merge.

**Fix.** If a punch has used the reserves and frees fewer blocks than it takes, it is abandoned before its commit. It then waits for an
ordinary free block as a write does, and is repeated or fails with `ENOSPC`. Other punches still work on a full volume.

**Test.** `punches_keep_reserve` in the same file.

**Cost.** On a full volume, the first such punch gives `ENOSPC`, where the 353rd did.

**Refuted lead: the ignored failure of the lock's release.** Medium errors were injected from each CAW of the inode on, during `truncate` on a full volume. Whenever the call
succeeded, a peer read the new size, and could take the lock within a second of the fault's end. A crash before the repeated release marks the file as in bug 230, also if the call has failed.
