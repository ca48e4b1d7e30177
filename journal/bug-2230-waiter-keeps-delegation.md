# Bug 2230: a dead waiter delayed its peers until its takeover

**Found by** an independent model reviewer of the [delegations without read leases](real-programs.md#after-the-path-walks), before their release.

**Symptom.** A process took and released a shared `fcntl` lock 8 times, and then waited for an exclusive one behind a peer's shared lock. Its node was killed while it held
no lock. The peer's next `F_SETLK` took 6.35 s at a lease period of 8 s, and 0.00 s if the process had locked only 3 times. The manual allows a waiter's failure 0.3 s.

**Cause.** The stronger request ended the shared delegation in memory, but its transaction met the conflict and committed nothing. So the delegation stayed in the
list. Each further attempt counted as a use, so it never became idle either. A refused `flock` is followed by an unlock, which rewrote the list.

**Fix.** After such a refusal, the node updates the list in the background. Counting only grants as uses would have left the delay in the first 1.5 s of the wait.

**Test.** `DelegationWithoutLeaseTest.CrashOfAWaiterDelaysNoLock`, and the mutant `refusal_returns_delegation`.
