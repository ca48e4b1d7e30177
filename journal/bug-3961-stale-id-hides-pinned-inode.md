# Bug 3961: a publish gave a false `EIO` after a call on a deleted file

**State:** fixed. **Found by** the simulator: seed 500016014 at commit 76b0b3d8. By reading, release 0.4.0 has it too.

**Symptom.** A publish failed with "a pin list is broken", although the list was intact. No fault is needed.

**Cause.** An `open` of a deleted inode had cached its sector with an empty body. An unnamed file had reused that block, and was the publish's neighbor in a pin list.
The list's editor takes the cached version of any allocation, so it saw no inode there. The runner then validated that version, which was still right for the old id, and so reported the error.

**Fix.** The editor reads the sector if the cached body is empty. `ReadOrphanHint`, the only other user of `FindCachedSector`, already did.

**Tests.** `UnnamedFileTest.LinkSucceedsAfterAReadOfAStaleIdOfItsNeighbor`, its mutant `pin_list_ignores_cached_stale_id`, and the seed. **Cost:** one read in that case.
