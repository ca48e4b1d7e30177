# Bug 968: a rename survived a crash without changing the directory's mtime

**Found by** an independent model tester, in the fix of bug 703's late directory time.

**Symptom.** Without reservations and with 100 ms of latency, a node was killed once a peer listed the new name. The mtime
stayed the same in 3 of 6 runs, against 0 of 5 before that fix.

**Cause.** The fix made the update of the times a transaction of its own, which commits several round trips after the entry.

**Fix.** That fix is undone, so an idle node again sends the update beside the commit. A time that misses a change leaves a
program's cached listing stale, and takes only a crash. One that advances late causes one needless listing, and takes a command
that is delayed beyond a takeover.

**Open: the original window.** The update and the commit are still two commands, and a busy node reads the record first.
Finishing the update before the commit would close it. That was not tried: it adds round trips to every change, and with
read leases it would wait for peers while it holds intents.

**Tests.** `DirectoryPrefetchTest.IdleNodeAdvancesTheTimesBesideItsCommit` counts the round trips with and without
reservations. `tests/regression/bug_968_directory_time_after_crash.py` holds the update, and is an expected failure.

**Cost.** Bug 703's late directory time is open again.
