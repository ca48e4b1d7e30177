# Bug 1414: an `unlink` through a symbolic link loop waited for a takeover

**Found by** an independent model tester.

**Symptom.** While a write to `NAME` waits for a dead node, `unlink` of `LOOP/NAME` in that directory gives its `ELOOP` only
after the takeover.

**Cause.** Of the errors of the walk in `CompareDirectories`, only `ENOENT` and `ENOTDIR` ended the wait.

**Fix.** `ELOOP` ends the wait too.

**Test.** `tests/regression/bug_1414_unlink_through_link_loop.py`, which fails on 0.3.2.

**Cost.** The helper's path has more symbolic links than the caller's. So a call whose path is just below the kernel's limit of 40 waits while it holds its directory's lock. Its result is the same.
