# Bug 2805: a deleted scheduled snapshot returned at once

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** Seconds after `snapshot delete` of the current `daily-…`, the name existed again, with the files of that moment.

**Cause.** The schedule created a snapshot whenever its name was missing.

**Fix.** Before the deletion, the deleting node sets the project's bit for the current hour or day in the epoch record's trailing fields. The schedule reads that record when a
snapshot is due. A new schedule clears the bit, because a project's id is reused. A node of 0.4.0 drops the bits with its next cut, and the snapshot then returns as before.

| earlier or rejected | why |
| --- | --- |
| The node remembers the last completed period. | The first fix. A restart or a takeover lost it. |
| A field in the project's entry | 0.4.0 would misread the page. |
| Keep the deleted entry until the period ends. | `send -i` waits for such an entry to disappear. |

**Cost.** One compare-and-write for such a deletion. The node then reads the epoch record at each heartbeat until the period ends.

**Tests.** `tests/regression/bug_2805_deleted_scheduled_snapshot_returns.py`, and `DeletedPeriodOutlastsATakeoverButNotItsSchedule` with its mutant.
