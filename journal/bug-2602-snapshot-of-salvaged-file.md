# Bug 2602: snapshots did not preserve a salvaged file

**Found by** an independent model tester, in release 0.4.0.

**Symptom.** `fsck --repair` moved a file to `lost+found` before the volume's first cut. A later snapshot showed its later overwrites.

**Cause.** The repair left `parent` and `identifies_entry` unchanged in epoch 0.

**Fix.** The salvage stores the new entry in the inode, in any epoch, with the fix that `fsck` uses for any wrong parent. The correction of a link count leaves
the fields exact too.

**Test.** `bug_2602_snapshot_of_salvaged_file.py`.
