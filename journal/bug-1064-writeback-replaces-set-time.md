# Bug 1064: a writeback replaces the time that `futimens` has set

**Found by** an independent model tester.

**Symptom.** After a store to a mapping, `futimens` and `close`, the file has the time of the close.

**Cause.** The node learns of the store only at its writeback, as in bug 709.

**Open.** No fix was tried.

**Test.** `tests/regression/bug_1064_writeback_replaces_set_time.py`, an expected failure.
