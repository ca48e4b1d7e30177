# 801: the simulator rejected two right results

- **Found by** an independent model tester (report `seeds`), in 300,000 new seeds.
- **Symptom.** "No fault explains" an `ENOSPC` while the thin pool was full.
- **Causes.** The tombstone of an aborted group record counted as a key list. Refused rollbacks that occupy all of a node's
  journal tickets explained only calls on their own files.
- **Fix.** Both rules are corrected. The first correction alone would have hidden 229, so a bad bitmap sector now explains no
  `EIO` from a lock, an extended attribute or `rmdir`. That rule first rejected a right `EIO` on a volume with one group, and now
  needs four groups per node.
- **Tests.** `HistoryCheckerTest.RefusedRollbacks*` and `DamagedBitmap*`.
