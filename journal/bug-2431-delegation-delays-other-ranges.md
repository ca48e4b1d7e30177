# Bug 2431: a failed node delayed locks of ranges that it had never locked

**Found by** a model's inventory of the open bugs of 0.4.0. Release 0.3.2 had it only with read leases.

**Symptom.** A node locked and unlocked byte 0 twenty times, and was killed. A peer's non-blocking lock of byte 100 waited for the takeover.

**Cause.** Commit 7df9cf45 let a node list a delegation of the whole file without a read lease, to save round trips. The simulator's checker was widened to accept the resulting timeouts.

**Fix.** A delegation needs a read lease again, also at the head of a lock queue. The timer that returned idle delegations is deleted, and the checker has its earlier rule.

**Cost.** With the default settings, each lock and each unlock in a loop is a commit again, eight round trips for the pair. A counter under `flock` on 8 nodes makes 73 updates a second
in virtual time, where `SharedFilesTest.CounterThroughOpenDescriptors` required 120; it now requires 65. `read_leases=on` keeps the delegations.

[Cheaper commits](flock-without-delegations.md) later won back a part of that, and the test requires 120 again.

**Test.** `DelegationWithoutLeaseTest.CrashInALoopOfLocksDelaysNoLock`, with the mutant `delegation_only_with_lease`. Two tests of delegated grants moved to the fixture with read leases.
