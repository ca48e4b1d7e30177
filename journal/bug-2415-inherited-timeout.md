# Bug 2415: a call inherited the timeout of an earlier entry into the epoch

**Found by** the simulator, in seed 8001626.

**Symptom.** An `open` gave `ETIMEDOUT` after 1.6 s, at a lease period of 20 s.

**Cause.** One background task enters a new epoch for all of a node's calls. A call that arrived late in that task's outage got its timeout.

**Fix.** `EpochGate::WaitUntilOpen` starts another entry after the timeout of one that had begun before the call.

**Test.** `PreviouslyFailedSeedTest`, with that seed and 2701100004567.
