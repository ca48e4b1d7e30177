# Bug 1221: the write of a killed holder escaped its lost lock

**Found by** an independent model tester, in the fix of bug 1136.

**Symptom.** The holder of a lock submitted a write with io_uring while its node was paused, and was killed. When the node resumed,
the write replaced the successor's synced data.

**Cause.** `/proc` shows no descriptors of an exiting process, so the scan found no holder. The exit also closed the lock while the
write waited for the rejoin, possibly before the node knew of the takeover. Then no lost lock was left to check.

**Fix.** The transfer of an exited thread also has each lost lock that has no visible holder, or whose locker has exited. The node
numbers the closes of locks, and refuses such a write if a lock that was closed after its arrival was lost, or if the
incarnation ended after that close.

**Test.** `tests/regression/bug_1221_write_of_killed_holder.py`.

**Cost.** Around a takeover, the write of an exited thread, or of a caller outside the node's PID namespace, can fail with `EIO`
because another process has closed a lock.
