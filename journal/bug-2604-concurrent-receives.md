# Bug 2604: receives on two nodes lost files

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** A second `receive` on a peer resumed the first one's work, and removed files that the first had restored. The first
exited with 0, with 390 of 400 files.

**Cause.** The lock was a `flock` on the directory, which is local to a node. Only a resumed receive checked its result.

**Fix.** The lock is on a regular file in the staging directory, and every receive [compares its snapshot with the
backup](checked-receive.md).

**Test.** `tests/regression/bug_2604_concurrent_receives.py`, and `RandomSeriesTest` in `tests/history/test_backup_series.py`.

**Cost.** A receive fails if its node is taken over, and must be repeated. After a crash, a peer must wait for the takeover.
