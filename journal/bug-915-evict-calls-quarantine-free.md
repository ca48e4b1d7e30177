# Bug 915: `evict` printed "is free" for a slot in quarantine

**Found by** an independent model tester of the operator's tools.

**Symptom.** After the eviction of a node without a window, `evict` and `status` disagreed.

**Cause.** `evict` and `release-quarantine` inferred the slot's state from its block count. Since the fix of bug 123, a
quarantine without blocks is common. `status` and `metrics` use the state.

**Fix.** Both print the state, and their JSON has `is_quarantined`.

**Test.** `tests/regression/bug_915_empty_quarantine.py`.

**Cost.** None.
