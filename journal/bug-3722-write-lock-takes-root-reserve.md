# Bug 3722: a user's loads took root's reserve

**Found by** an independent model tester, minutes after the second fix of [bug 2615](bug-2615-snapshot-drops-mark.md) had caused it. No release has it.

**Symptom.** On a volume within root's reserve, a user mapped 800 files of a snapshot through `O_RDWR` descriptors and loaded a byte of each. That took 800 blocks of the reserve.

**Cause.** Such a load takes the write lock, which now copies the inode. The copy only required `ExpectsSpace`, which ignores the reserve and can be out of date. So the load could also have waited for space, or got `SIGBUS`.

**Fix.** The lock makes the copy only outside the reserve, and only with blocks that the pool already has, or with 16 GB to spare. Otherwise it sets `last_unlisted_epoch`.

**Cost.** On a nearly full volume, a write to a file of a snapshot can make the next incremental backup compare all files.

**Test.** `tests/regression/bug_3722_write_lock_needs_space.py`, the tester's case.
