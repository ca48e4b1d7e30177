# Bug 302: a node that joined on a slow LUN was taken over

**Found by** an independent model tester (report `space`).

**Symptom.** While its heartbeats took 10 s, a node that mounted or rejoined was taken over, and again after each rejoin.
A node that had joined earlier survived the same delay.

**Cause.** The slot was live from its acquisition, but the first heartbeat waited for the write of the slot's backup and
for several reads.

**Fix.** `AcquireSlot` renews the slot concurrently with those steps. The renewals repeat the slot's value, so they report
no open files and advance no grace period. A join that is stuck would therefore stop reclamation, and so the renewals end
after 64. Starting the `LeaseRenewer` earlier was rejected, because its reports need the session that those steps prepare.

**Test.** `HeartbeatTest.SlowJoinKeepsItsSlot`, with slow writes, and with slow reads too.

**Cost.** None for a join that takes less than a heartbeat interval. A stuck join delays frees for 80 s instead of 16 s.
