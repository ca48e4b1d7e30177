# Bug 1231: `evict` of a dead node delayed its takeover

**Found by** an independent model tester, as a regression of the fix of 1133.

**Symptom.** A node that had read a file was killed, and evicted 10 s later. Its takeover ended after 27 s instead of 16 s, and a peer's append failed with `ETIMEDOUT`.

**Cause.** `WaitOutCaches` counted 16 s from its own start. The failure detectors discarded their counts when the eviction changed the slot.

**Fix.** A failure detector keeps counting if the evicted slot differs from the last heartbeat that it saw only in its state. At 16 it sets
`recoverer`, as in any takeover. `WaitOutCaches` polls the slot for that, and then repeats its check for unseen heartbeats in the backup.

**Rejected.** Keeping the count of missed heartbeats itself would make all peers assist at once, and race with the preemption by `evict`.

**What remains.** An eviction in the slot's backup still waits the full 16 s. The earlier count cannot shorten that: a sector that is damaged for one node may be intact for its owner, whose
heartbeats there renew its kernel's caches unseen. Only the takeover's announcement in the journal stops them. Other calls get `ETIMEDOUT` meanwhile.

**Test.** `bug_1231_evict_delays_takeover.py`.

**Cost.** One more CAW, and a read of the slot at each poll of that wait.
