# Bug 403: a default mount skipped mode checks

**Found by.** An independent model tester, in the clients report.

**Symptom.** A user could watch root's private directory with inotify, read an execute-only program, open a private FIFO
through `/proc`, and leave an unsearchable directory by `..`.

**Cause.** The kernel sends no request for these checks.

**Fix.** `default_permissions` is the default, so the kernel makes the check itself. `no_default_permissions` selects
the former mode.

**Test.** `tests/regression/bug_403_checks_without_request.py`.

**Cost.** A GETATTR per directory of a path and per open, and bug 904. Every `open` now waits for a peer that has
unsynced writes to the file.
