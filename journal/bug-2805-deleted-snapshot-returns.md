# Bug 2805: a deleted scheduled snapshot returned at once

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** Seconds after `snapshot delete` of the current `daily-…`, the name existed again, with the files of that moment.

**Cause.** The schedule created a snapshot whenever its name was missing.

**Fix.** The node that runs the schedules remembers the last completed period of each.

**Test.** `tests/regression/bug_2805_deleted_scheduled_snapshot_returns.py`.

**Open.** After a restart of that node, or a takeover, the snapshot is taken once more. The node cannot tell a deletion from a period that
began while no node ran. Storing the period needs a field in the project's entry, which format 3 lacks. The case `deletion_outlasts_a_restart` is an expected failure.
