# Bug 1072: unsynced writes on a full thin pool block reads of their file

**Found by** an independent model tester, in the fix of bug 710.

**Symptom.** After one unsynced append to an open log, a peer's `stat` and reads gave `ETIMEDOUT`. On the writer's node, opening the file
and reading synced bytes gave `ENOSPC`.

**Cause.** `MayRepeatCommit` keeps the write lock after a refused commit.

**Open.** No fix has been tried, and no test shows it. The fix of 710 stays, since 653f0d1 lost the append.
