# Bug 903: an exclusive create gave ETIMEDOUT but created the file

**Found by.** An independent model tester, who tried `default_permissions` before it became the default.

**Symptom.** With `io_timeout` and a stall, `open(O_CREAT | O_EXCL)` timed out although the file existed afterwards.

**Cause.** After CREATE, the kernel sends a GETATTR for its permission check, which timed out as a query.

**Fix.** If that request fails, the node answers it with the attributes of the create.

**Test.** `tests/regression/bug_903_timeout_after_create.py`.

**Cost.** None.
