# Bug 504: a slow medium error gave `ETIMEDOUT`

**Found by** an independent model tester (report `scsi`).

**Symptom.** With a bad sector that took 4 s to fail, a read of 32 KiB gave the retryable `ETIMEDOUT` after 40 s.

**Cause.** Each refused read was bisected before it returned, only to name the sector, and each step took those 4 s again.

**Fix.** From 2 s after the read's start, the bisection runs in the background. The call's message then names the range of
the read, and a later message the sector. A call still reads an extent up to three times, to exclude a stale pointer.

**Test.** `tests/regression/bug_504_slow_medium_error.py`. **Cost.** None.
