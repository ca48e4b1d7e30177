# Bug 402: a denied stat detached root's mounts

**Found by.** An independent model tester, in the clients report.

**Symptom.** On Linux 6.1 and 6.12, a user's `stat` that gave EACCES detached the mounts below that name.

**Cause.** The node refused the lookup, and those kernels drop a dentry whose revalidation fails.

**Fix.** `default_permissions` is the default, so the kernel makes the check itself. `no_default_permissions` selects
the former mode.

**Test.** `tests/regression/bug_402_denied_lookup.py`. It shows the bug only on such a kernel.

**Cost.** That of bug 403.
