# Bug 1322: a crash directly after a truncation and `close` marked the intact file

**Found by** an independent model tester.

**Symptom.** A node was killed within 20 ms of `ftruncate` and `close`. A peer's `rename` of the file then gave `EIO`.

**Cause.** `close` released the write lock only if there had been a write under it. Otherwise the release ran in the background.

**Fix.** A truncation counts as a write. `close` also releases a lock that its handle took for pages which no longer exist.
Without that second part, `O_RDWR | O_TRUNC` still failed: its truncation releases the lock, and the pin of the reply takes it again.

**Test.** `tests/regression/bug_1322_mark_after_truncation_and_close.py`.

**Cost.** Such a `close` waits for one commit. A shell's `>FILE` closes a duplicate before it writes, so the first write
to an existing file may have to take the lock again. Neither was measured.
