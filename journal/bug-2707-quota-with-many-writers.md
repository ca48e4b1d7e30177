# Bug 2707: a node's memory grows with the square of its writers under a quota

**State:** open. No fix has been tried.

**Found by** an independent model tester of 0.4.0.

**Symptom.** 2,000 writing threads take 1.5 GB, and 7,000 take 7.7 GB and time out.

**Cause,** from reading the code. Each caller beyond the allowance starts a task for every buffered file, in `CommitSelectedWrites`.

**Proposed fix.** Let concurrent callers share one commit.

**Test.** `tests/regression/bug_2707_quota_with_many_writers.py`, an expected failure.
