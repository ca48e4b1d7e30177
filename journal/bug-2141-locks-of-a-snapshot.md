# Bug 2141: `locks` on a file of a snapshot reported damage

**Found by** an independent model tester, on real mounts. The command gave `EIO`, and the node logged a damaged sector.

**Cause.** `ListLocks` used the id with the snapshot's index as a block number, which lies beyond the LUN.

**Fix.** It returns an empty list, since no lock of such a file is recorded.

**Test.** `SnapshotTreeTest.ListsNoLocks`.
