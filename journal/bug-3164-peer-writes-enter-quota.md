# Bug 3164: a directory's rename brought a peer's buffered writes past a quota

**Found by** an independent model tester. It is the rest of [bug 3160](bug-3160-buffered-writes-enter-quota.md), and release 0.4.0 has it too.

**Symptom.** One node writes 21 MB to `job/output` and keeps it open. Another renames `job` into a project with a limit of 4 MB, which then reported 21 MB.

**Cause.** `DirectoryTransfers::CountMissingTree` committed only its own node's writes, and the count read committed inodes.

**Fix.** The count requests the commit of each inode that a peer has locked, as a `stat` does. That alone did not fix the case: the rename's first attempt did not know the new quota yet, and later attempts
reused its count. The tree is now counted again then.

**Cost.** Such a rename waits for the writers, and for the takeover of a dead one.

**Remainder.** What any node writes between the count of its file and the rename's cut is not checked. The writer has been admitted by the source project, and an
accepted write is never refused. A second count only moves that interval. To end it, the rename would have to stop all changes below the directory on every node, which
no record of format 3 can ask for. `3164.quota_limits_writes_during_rename` is an expected failure.

**Tests.** Case 3164, and `QuotaAdmissionTest.MovedDirectoryBringsTheBufferedWritesOfAPeer` with its mutant.
