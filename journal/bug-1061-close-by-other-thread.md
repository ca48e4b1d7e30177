# Bug 1061: a close by another thread hid the holder of a lost lock

**Found by** an independent model tester, in the fix of bug 1021.

**Symptom.** One thread opened and mapped a file, and another closed the descriptor. The process then locked a second descriptor and lost the lock,
but could still make changes.

**Cause.** Before a file's first lock, only a close by the opening thread was recorded. The mapping's handle then explained the locked descriptor.

**Fix.** A close by any thread of the opener's process counts.

**Test.** `tests/regression/bug_1061_close_by_other_thread.py`.

**Cost.** Up to two lookups in `/proc` when another thread closes a descriptor.
