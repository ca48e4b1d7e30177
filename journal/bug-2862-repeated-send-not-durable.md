# Bug 2862: a repeated `send` exited with 0 before its part was durable

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** After a power failure, the last part was `.partial` again.

**Cause.** A send that found all parts synced nothing.

**Fix.** It syncs each part that it keeps, and the directory at its end.

**Test.** `tests/regression/bug_2862_repeated_send_is_not_durable.py`.
