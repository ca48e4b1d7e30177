# Bug 1192: `repair` sealed a directory although a record of the rebuild refused writes

**Found by** an independent model tester, as a remainder of bug 1148. The case of a leaf was found by reading.

**Symptom.** A directory had an unreadable state record. Its root bucket, a leaf, or the inode of an ancestor or of `lost+found` was readable,
but refused CAWs. `repair` failed, and files that had been readable then gave `EIO`.

**Cause.** Before the first seal, the repair tested only the parent's entry.

**Fix.** It also rewrites those records unchanged, and the leaf of `lost+found` that gets the old directory.

**Test.** `tests/regression/bug_1192_repair_with_unwritable_record.py`.

**Cost.** One more transaction per leaf, and two per rebuild.

**Limits.** A directory with an unwritable bucket cannot be rebuilt online until that sector works. A sector that fails during the rebuild
still leaves seals until a repetition succeeds.

`SectorSweepTest.ChangedModeOfLostAndFoundHidesNoInterruptedRebuild` used this bug to interrupt a rebuild. Its fault now starts after a seal.

**Expected failures.** `rebuild_with_unwritable_bucket` and `bucket_fails_after_its_seal` show the two limits. Neither has a small fix: without its seal, a bucket
would keep a second entry for each moved file, and a seal can be undone only by a write to the sector that has failed.
