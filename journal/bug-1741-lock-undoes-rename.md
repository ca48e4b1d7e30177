# Bug 1741: a peer's lock lets a repair undo a rename

**Found by** an independent model tester, in 3 of 3 runs. Release 0.3.2 has it too.

**Symptom.** A rename replaces a file that has another link. A peer takes `flock(LOCK_SH)` through that link, and the renamer's journal is then lost.
`fsck --repair` undoes the rename. Both files keep their data. With a plain read instead of the lock, the rename stays.

**Cause,** by reading. `InferDeferredOutcome` tests the stamp of the replaced inode, which any transaction of a peer overwrites.

**Open,** as a remainder of bug 702. No fix was tried, and no test is committed.
