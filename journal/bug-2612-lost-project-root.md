# Bug 2612: the snapshots of a lost project root retained their space for good

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** `fsck --repair` removed the entry of a project whose root block was lost. No command could name its snapshots.

**Cause.** `fsck` compared roots with the catalog, but not the catalog with the roots.

**Fix.** A root that has an entry is rebuilt in place. Any other project without a root, as 0.4.0 has left them, is reported and gets a new one in `lost+found`.

**Test.** `bug_2612_snapshots_of_a_lost_project_root.py` and `RepairVersionsTest.ProjectWithoutRootOrEntryGetsARootInLostAndFound`.
