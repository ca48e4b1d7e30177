# Bug 3142: a failed waiter for a lock file delays its peers until the takeover

**Found by** an independent model tester. **State:** open. Release 0.4.0 does not have it for write-only descriptors.

**Symptom.** Jobs take a lock with `exec 9>lock; flock 9`, or with Python's `open("lock", "w")`. A node fails while one of its jobs only waits for that lock.
The next `open` on every other node then waits for the takeover. With 0.4.0, the next job had the lock after 0.3 s. A holder's write of its process id waits likewise.

**Promises.** K3: a waiter's failure delays the others by 0.3 s. W1.

**Cause.** Since the fix of bug 2554, a write-only handle holds the size key. `TruncateFile` (`node/operations/truncate.cc`) recalls that key even if the size is 0 already.

**Proposed fix.** Omit the recall and the push if the size does not change and `size_change_count` shows no running push. The write of a process id is a real
change of the size, so it waits for as long as write-only handles hold the key.

**Test.** `tests/regression/bug_3142_failed_waiter_delays_open.py`.
