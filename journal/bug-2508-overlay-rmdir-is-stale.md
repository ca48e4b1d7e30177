# Bug 2508: `rmdir` in an overlay gives `ESTALE`

**State:** open. No fix has been tried.

**Found by** an independent model tester of 0.4.0.

**Symptom.** The overlay's upper directory was last used on another node, and `rmdir` of a merged directory fails.

**Cause,** from reading the code. One system call makes several changes. `RepeatedCalls` defers a second one too, but the kernel repeats a call only once.

**Proposed fix.** Remember the repetition until the system call ends.

**Test.** `tests/regression/bug_2508_overlay_rmdir_is_stale.py`, an expected failure.
