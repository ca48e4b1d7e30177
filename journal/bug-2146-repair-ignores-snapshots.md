# Bug 2146: an offline repair can drop the intact version of a damaged file

**Found by** an independent model tester, by reading the code. **Open**, and listed in the known issues.

**Cause.** `fsck` checks the live tree and the lists of orphans, but walks no snapshot. It edits a leaf without a copy, so a snapshot that shares the
leaf loses the entry too. It frees the blocks below a damaged tree node as leaks, although a retained older node can still point to them.

An online rebuild gives the ACL and the extended attributes to a new inode, which no snapshot covers, so its removal frees them. That part was shown on real mounts.

**Possible fix.** Copy a covered record before its repair, and walk the versions of each damaged file before freeing leaks.

**Test.** None.
