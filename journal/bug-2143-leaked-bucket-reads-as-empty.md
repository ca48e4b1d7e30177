# Bug 2143: a snapshot listed a lost directory as empty

**Found by** an independent model tester, on real mounts. The garbage inode that retained a removed tree was zeroed. After `fsck --repair`, the
snapshot listed that directory without its 30 files, and without an error.

**Cause.** The repair writes tombstones over the records in leaked blocks. A snapshot reads a tombstone without a later tag as an empty leaf.

**Fix.** Those tombstones get a tag without a copy, so the listing gives `EIO`. The files are in `lost+found`, as before.

**Test.** `SnapshotRepairTest.LeakedBucketIsAnErrorAndNotEmpty`.
