# Bug 1191: a large read was short when a thin pool accepted a commit again

**Found by** an independent model tester, in the fix of bug 1072.

**Symptom.** A `pread` of 4 MiB from an unchanging file with an unsynced write returned about 1 MiB.

**Cause.** After `ENOSPC`, the first part of the read got a version that included the buffered writes. Their commit ended that
version, although the contents stayed the same.

**Fix.** The size and the change time identify such a version, and the commit keeps both. Later parts read the current contents if those
match, also after the write lock's release. A loss of the writes fails the handle, so no other contents can have that change time.

**Test.** `tests/regression/bug_1191_short_read_after_commit.py`, and
`FullThinPoolTest.VersionWithRefusedWritesLastsBeyondTheirCommitUntilAPeerWrites`.

**Cost.** None while the pool has space.

**Limits.** A change of the file's attributes or links during such a read still shortens it. So can the commit, if the node cannot inspect the caller.
