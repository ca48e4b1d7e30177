# Bug 1705: with clock skew, the change time can miss a change

**Found by** an independent model tester, on real mounts. Release 0.3.2 has it too.

**Symptom.** A node whose clock is 5 s ahead has unsynced writes. A peer's `chmod`, or its `unlink` of a second link, leaves the change time equal.
So does the `chmod` of a directory at 100 s of skew.

**Cause.** Both reported times are the maximum of two values: the inode's and that of the buffered writes (`WriteBuffer::ApplyTo`), or the inode's
and the directory state's. The peer advances only the smaller one.

**Open.** No fix was tried, and no test is committed. The buffer could advance its own time whenever it sees another change time in the inode.
