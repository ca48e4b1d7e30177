# Bug 3142: a failed waiter for a lock file delays its peers until the takeover

**Found by** an independent model tester. Release 0.4.0 does not have it for write-only descriptors.

**Symptom.** Jobs take a lock with `exec 9>lock; flock 9`, or with Python's `open("lock", "w")`. A node fails while one of its jobs only waits for that lock.
The next `open` on every other node then waits for the takeover. With 0.4.0, the next job had the lock after 0.3 s. A holder's write of its process id waits likewise.

**Promises.** K3: a waiter's failure delays the others by 0.3 s. W1.

**Cause.** With the first fix of bug 2554, a write-only handle held the size key. `TruncateFile` (`node/operations/truncate.cc`) recalls that key even if the size is 0 already.

**Fix.** Write-only handles [no longer hold the key](bug-2554-lock-at-old-end.md#the-size-key-for-write-only-handles). A failed waiter with a readable or appending descriptor still delays a truncation, as in 0.4.0.

**Test.** `tests/regression/bug_3142_failed_waiter_delays_open.py`.
