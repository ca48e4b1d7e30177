# Bug 2509: the last unlink keeps the change time

**State:** open. No fix has been tried.

**Found by** an independent model tester of 0.4.0.

**Symptom.** `fstat` of an open file that a snapshot contains shows the earlier change time after its last unlink.

**Cause,** from reading the code. `CopyPlan::PlanInodeChange` leaves the time on purpose, so that the unlink needs no copy.

**Proposed fix.** Make the copy if the volume has space.

**Test.** `tests/regression/bug_2509_unlink_keeps_change_time.py`, an expected failure.
