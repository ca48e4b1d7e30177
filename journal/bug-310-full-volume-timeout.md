# Bug 310: after a crash, a full volume gave timeouts instead of `ENOSPC`

**Found by** an independent model tester (report `space`).

**Symptom.** While a node that had crashed with a new, unlinked file was in quarantine, each write to the full volume
waited 20 s for `ETIMEDOUT`.

**Cause.** `SpaceWait` took every closed orphan of an ownerless queue for a pending free, including one that the
quarantine retains.

**Fix.** It shares the reclaimer's rule, `AwaitsQuarantineEnd`, and also skips an unreadable orphan. It waits one more
grace period after first finding such an orphan, whose other blocks may just have been freed.

**Test.** `QuarantinedOrphanTest.FullVolumeReportsNoSpace`.

**Cost.** In that state, `ENOSPC` takes two grace periods, and two reads per retained orphan.
