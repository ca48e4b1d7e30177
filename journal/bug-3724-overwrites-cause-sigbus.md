# Bug 3724: overwrites of sparse files caused SIGBUS in a project with room

**Found by** an independent tester of the fix of bug 2204 (d6095857). No release has the SIGBUS.

**Symptom.** With 4 MiB of a quota left, six processes overwrote sparse files through mappings. An access to a hole of another file gave SIGBUS, and a write `EDQUOT`.

**Cause.** `GetBufferedGrowth` counts buffered overwrites of a sparse file as growth. `QuotaGate::AdmitChange` commits the buffers, but new writebacks refill them before it decides.

**Fix.** After that commit, a page read of a charged file is refused only if the committed usage has reached the limit.

**Test.** Case 3724, whose loads and stores failed without the fix.

**Cost.** One more read of the usage before SIGBUS.

## The false `EDQUOT` of a write

It predates that fix. A write cannot ignore the refilled buffers, because they also hold the admitted writes that the bound of a quota depends on.

**Fix.** The gate sums the admissions that end during a call. Once that call's commit has succeeded for every file, the buffers count only up to that sum.
Overwrites by `write` were admitted at their estimate, so within 256 MiB of the limit a write inside a sparse file reads its extents first.

**Tests.** Case `3724.project_with_room_admits_writes`, whose two variants gave `EDQUOT` before; `QuotaAdmissionTest.WritesWhoseCommitFailsStillCount` with its mutant.

**Cost.** Near the limit, each write inside a sparse file looks up its extents. That [reads the inode](bug-3922-sparse-writes-near-quota.md) only without the write lock.

**Left open.** A rename or link is admitted in the commit hook, which cannot commit other files, so it still counts their overwrites. So does a write to a file without a name, for the other such files.
