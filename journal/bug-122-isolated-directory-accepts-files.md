# Bug 122: the old directory accepted publishes after `repair`

**Found by** an independent model tester, in the report "operator".

**Symptom.** `repair` replaced a split directory whose root bucket was unreadable. A root process that had the old one
open then published 100 of 100 files, which no peer could reach.

**Cause.** The rebuild cannot find, and so cannot seal, the leaves below a damaged interior bucket. The writer reached
them through its cached interior buckets, and mode 0 does not stop root.

**Fix.** A change in a directory with mode 0 first reads the path to its leaf from the device. The rebuild sets that mode
in the transaction that recalls the directory's keys, so every later change sees it. If the old inode is unreadable,
changes fail on that instead. A new flag in the inode was not needed, and hosts that have not been upgraded would drop it.

**Test.** `SectorSweepTest.OldDirectoryAcceptsNoFileBelowADamagedInteriorBucket`.

**Cost.** One read per level of the trie for each change in a directory with mode 0.

If the sector works again, the old directory can accept files again. Every node then finds them in `lost+found/damaged-N`.
