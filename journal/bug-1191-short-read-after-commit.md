# Bug 1191: a large read was short when a thin pool accepted a commit again

**Found by** an independent model tester, in the fix of bug 1072.

**Symptom.** A `pread` of 4 MiB from an unchanging file with an unsynced write returned about 1 MiB.

**Cause.** After `ENOSPC`, the first part of the read got a version that included the buffered writes. Their commit ended that
version, although the contents stayed the same.

**First fix.** The size and the change time identified such a version. A `chmod` or `link` during the read advances the change time, and so still
shortened it.

**Fix.** The version shares a pointer with the write buffer, through which the commit hands over the file's extents. From then on it is an
ordinary version, which also outlasts later writes.

**Test.** `tests/regression/bug_1191_short_read_after_commit.py`, `FullThinPoolTest.VersionWithRefusedWritesOutlastsTheirCommitAndAPeersWrite`, and
`VersionWithRefusedWritesOutlastsAChangeOfAttributes`, which gave `ESTALE` with the first fix.

**Cost.** None while the pool has space.

**Limits.** A write or truncation during such a read, before the commit, shortens it, because the old contents existed only in memory. So can the commit, if the node cannot inspect the caller.

**A test that expected the old limit.** `VersionWithRefusedWritesEndsAtTheNextWrite` required `ESTALE` after a local write. Such a write now commits the
refused ones first, so the read continues in their extents. That test now uses a writeback, which still changes the buffer in place, and
`VersionWithRefusedWritesOutlastsALocalWriteThatCommitsThem` requires the old byte after an ordinary write.
