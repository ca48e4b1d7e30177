# Bug 1062: `stat` waits for a low-priority process that has unlinked another name

**Found by** an independent model tester, in the second fix of bug 221.

**Symptom.** On a busy CPU, `stat` took 10 s beside an unlinker at nice 19, and 35 s with `SCHED_IDLE`. Before that fix it took 2 and 5 s (one run each).

**Cause.** `WaitForDecrement` waits for 50 ms of that thread's CPU time.

**Fix.** The wait also ends when the helper process has passed the inode lock, which the thread holds until the decrement.
A timeout would have brought back the false `ENOENT` of bug 221.

**Cost.** One helper call, if a query finds the unlinking thread runnable. A query still waits until `unlink` has returned.

**Test.** `tests/regression/bug_1062_stat_waits_for_unlinker.py`.
