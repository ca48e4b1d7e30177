# Bug 2614: a snapshot taken during an unfinished `repair` lacked files

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** The snapshot listed the directory without the entries that had moved, and `send` exited with 0.

**Cause.** A seal was a tombstone, which snapshots read as an empty leaf.

**Fix.** A seal has one more byte, which 0.4.0 ignores. Snapshots report it as damage unless the directory has been replaced. Setting or removing a seal makes a
copy. A snapshot that 0.4.0 has taken during a repair stays incomplete: its seals equal those of leaves that were empty.

**Test.** `bug_2614_snapshot_during_directory_repair.py` and `RepairVersionsTest.SnapshotOfAnUnfinishedRebuildFailsAlsoAfterItsEnd`.
