# Bugs 2703, 2657, 2709 and 2144: users' snapshots took the room of counts and schedules

**Found by** independent model testers, in release 0.4.0.

**Symptom.** With snapshots of 256 instants no project was counted, so a new quota did not apply and `remove-tree` returned no quota (2703, 2657). With a full
catalog a node wrote 100 MB under a quota of 10 MB (2709). Manual and held snapshots stopped all schedules (2144).

**Cause.** All entries of the catalog competed for the same limits.

**Fix.** `catalog_limits.cc` computes what the catalog needs with every schedule at its peak, the usage blocks of all slots and 24 recounts, and refuses a
user's entry or hold that would exceed it. Recounts have 24 instants of their own, which a record's copy has room for. Only what a change increases is checked,
so a volume that 0.4.0 has filled can still shrink.

**Test.** Cases 2703 and 2709, and `RecountRequestTest.ManualSnapshotsLeaveTheShareOfSchedulesAndRecounts`.

**Cost.** Each range of 40 projects reserves about 4 KB of the catalog's 88 KB on a volume with 256 slots, which is the room of about 60 snapshots.
