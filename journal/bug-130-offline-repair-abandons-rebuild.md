# Bug 130: `fsck --repair` abandoned an interrupted online repair

**Found by** an independent model tester, in the report "operator".

**Symptom.** A node crashed while `repair` rebuilt a directory. After `fsck --repair`, 275 of 1,500 healthy files were
missing from it and stayed in `lost+found/rebuilding-N`. Repeating `repair` found nothing to do.

**Cause.** The offline repair took the seals for damaged buckets, and replaced them with empty leaves.

**Fix.** Before it changes a directory, the offline repair moves the successor's entries back into their seals. They fit
without a split, so this works on a full volume. The empty successor stays in `lost+found`. Resuming online whenever
`rebuilding-N` exists was rejected: the files would give `ENOENT` until then, and the block may have been reused.

**Test.** `SectorSweepTest.OfflineRepairReturnsTheEntriesOfAnInterruptedRebuild` stops both repairs at each of their writes.

**Cost.** None.
