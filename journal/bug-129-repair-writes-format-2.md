# Bug 129: `fsck --repair` wrote format 2 buckets into a format 1 volume

**Found by** an independent model tester, in the report "operator".

**Symptom.** When adding `lost+found` split the root, the previous release could read none of its 16 files.

**Cause.** `Salvage::WriteLeaf` chose the hash input as a node does, and so wrote record type 32.

**Fix.** It hashes names in format 1.

**Test.** `UpgradeTest.RepairBeforeItWritesOnlyRecordsOfThePreviousFormat` checks the type of each record that a repair writes.

**Cost.** None.
