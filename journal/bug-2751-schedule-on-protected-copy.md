# Bug 2751: a write-protected copy ran the snapshot schedules

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** A day later, the copy's daily snapshot vanished from the mount, and a false one appeared.

**Cause.** The node joins such a LUN in memory, and started all its background tasks.

**Fix.** It starts neither the snapshot maintenance nor the tree remover there.

**Test.** `tests/regression/bug_2751_schedule_changes_protected_copy.py`.
