# Bug 2708: a deleted snapshot's descriptor gives `EIO`

**State:** open. No fix has been tried.

**Found by** an independent model tester of 0.4.0.

**Symptom.** A new snapshot takes the index of a deleted one. A read through an old descriptor then reports damage to the new one.

**Cause,** from reading the code. `SnapshotTree` finds a snapshot by its index alone.

**Proposed fix.** Keep the snapshot's id with the inode, and give `ESTALE` if it differs.

**Test.** `tests/regression/bug_2708_reused_snapshot_index.py`, an expected failure.
