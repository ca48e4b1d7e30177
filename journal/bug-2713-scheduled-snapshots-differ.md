# Bug 2713: one hour's scheduled snapshots have different instants

**State:** open. No fix has been tried.

**Found by** an independent model tester of 0.4.0.

**Symptom.** A directory that a peer moves between projects is in both of their snapshots.

**Cause,** from reading the code. `CreateDueSnapshots` adds each entry in its own transaction, and any cut in between changes the epoch.

**Proposed fix.** Give all entries their epoch in one transaction.

**Test.** `tests/regression/bug_2713_scheduled_snapshots_differ.py`, an expected failure.
