# Bug 3921: a deferred rename admitted a directory by its earlier size

**Found by** an independent tester of the second fix of [bug 3641](bug-3641-move-counts-twice.md). No release has it.

**Symptom.** A rename into a quota of 10 MB waited for a paused peer. Its own node wrote 50 MB below the directory meanwhile, and the rename then succeeded.

**Cause.** The repetition of the deferred call reused the count from before the wait.

**Fix.** The reuse is undone, so each repetition counts again.

**Test.** Case 3921.

**Cost.** Bug 3641 stays open.
