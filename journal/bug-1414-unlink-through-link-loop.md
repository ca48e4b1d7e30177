# Bug 1414: an `unlink` through a symbolic link loop waits for a takeover (open)

**Found by** an independent model tester.

**Symptom.** While a write to `NAME` waits for a dead node, `unlink` of `LOOP/NAME` in that directory gives its `ELOOP` only
after the takeover.

**Cause.** Of the errors of the walk in `CompareDirectories`, only `ENOENT` and `ENOTDIR` end the wait.

**Fix.** None has been tried. `ELOOP` could end the wait too, but the helper's path has more symbolic links than the caller's.

**Test.** `tests/regression/bug_1414_unlink_through_link_loop.py`, an expected failure.
