# Bug 404: io_uring kept dropped groups

**Found by.** An independent model tester, in the clients report.

**Symptom.** After `setgroups` and `setuid`, a process still opened its former group's file through io_uring.

**Cause.** The node reads groups from `/proc`, which shows those of the worker thread instead of the request's.

**Fix.** `default_permissions` is the default, so the kernel makes the check itself. `no_default_permissions` selects
the former mode.

**Test.** `tests/regression/bug_404_io_uring_groups.py`.

**Cost.** That of bug 403.
