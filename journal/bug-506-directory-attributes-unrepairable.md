# Bug 506: `repair` ignored a directory's damaged extended attributes

**Found by** an independent model tester, in the report "operator".

**Symptom.** `scrub` listed the directory, `repair` found no damage, and `getxattr` and `setxattr` kept giving `EIO`.

**Cause.** `RepairEntry` read the inode, the state and the buckets, but not the attachment.

**Fix.** It rebuilds such a directory, and the damaged block stays with the old inode in `lost+found`. Detaching the
block in place would be less disruptive, but would destroy the attributes after a temporary error.

**Test.** `SectorSweepTest.RebuildIsolatesDamagedExtendedAttributes`.

**Cost.** As after any rebuild, programs that had the directory open need a restart.
