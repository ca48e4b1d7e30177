# Bug 3922: near a quota, each write into a sparse file read the LUN

**Found by** an independent model tester, on real mounts. The second fix of [bug 3724](bug-3724-overwrites-cause-sigbus.md) introduced it, and no release has it.

**Symptom.** Within 256 MiB of a quota, sequential writes of 4 KiB after an `ftruncate` were 24 times slower, at a latency of 1 ms.

**Cause.** `AdmitFileWrite` counted the holes in the range of each write, and read the inode for that.

**Fix.** While the node has the write lock, it uses the locked inode's extents, which are current. The nodes of their tree are cached. If a concurrent commit makes that lookup fail,
it reads the inode as before.

**Test.** Case 3922: 500 writes with a read latency of 20 ms took 10.9 s before, and take 0.03 s.

**Cost.** One copy of the inode's extent list for each such write.
