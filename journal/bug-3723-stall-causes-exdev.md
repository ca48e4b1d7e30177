# Bug 3723: a stall made the rename of a small directory give `EXDEV`

**Found by** an independent model tester of the fix of bug 3120. No release has it.

**Cause.** A rename into a quota fails if its count takes half a lease period, and a stalled read counted in full. `mv` then copies the directory, which is not atomic.

**Fix.** The time between two inodes counts for at most a quarter of that limit. **Cost.** None.

**Test.** `QuotaAdmissionTest.StallDoesNotEndTheCountOfASmallDirectory` has the stall with which the test of bug 3120 got `EXDEV`. That test now uses a chain of slow directories.
The mutant `stall_does_not_end_count` restores the former timer.
