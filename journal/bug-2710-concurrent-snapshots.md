# Bug 2710: simultaneous snapshots time out

**State:** open. No fix has been tried.

**Found by** an independent model tester of 0.4.0.

**Symptom.** About 40 of 48 `snapshot create` commands on as many nodes fail after 40 s.

**Cause,** from reading the code. All contend for the catalog's root. After each cut, `TransactionRunner::Run` starts again without its claims and its backoff.

**Proposed fix.** Keep the claims across a cut.

**Test.** `tests/regression/bug_2710_concurrent_snapshots.py`, an expected failure.
