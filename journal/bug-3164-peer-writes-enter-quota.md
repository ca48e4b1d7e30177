# Bug 3164: a directory's rename brings a peer's buffered writes past a quota

**Found by** an independent model tester. It is the rest of [bug 3160](bug-3160-buffered-writes-enter-quota.md), and release 0.4.0 has it too.

**Symptom.** One node writes 21 MB to `job/output` and keeps it open. Another renames `job` into a project with a limit of 4 MB, which then reports 21 MB.

**Promise.** Q1: a project exceeds its quota by at most 1%, or by one call per writing thread, on all nodes.

**Cause.** By reading: `DirectoryTransfers::CountMissingTree` commits only its own node's writes, and the count reads committed inodes.

**Proposed fix.** Make the count request the commit of each inode that a peer has locked, as a `stat` does.

**Test.** Case 3164. The control calls `fsync` first.

**State:** open.
