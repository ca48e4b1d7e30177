# Bug 2713: one hour's scheduled snapshots had different instants

**Found by** an independent model tester of 0.4.0.

**Symptom.** A directory that a peer moved between projects was in both of their snapshots.

**Cause.** `CreateDueSnapshots` added each entry in its own transaction, and any cut in between changed the epoch.

**Fix.** `BeginSnapshots` adds all entries in one transaction, which may write several pages of the catalog. Holding the claim of [bug 2704](bug-2704-cuts-starve-slow-node.md) over
the series was rejected: a claim is a hint with a timeout, and 500 transactions outlast it.

**Second fix.** Any failure of that transaction, even a timeout, made the node add the entries one by one. Each was also completed alone, so the successor of a node that died
in between took the rest again, later. Now the node creates all or none, and one transaction completes them (`ScheduledSnapshotsShareAnEpochAcrossATakeover`).
A volume with less than 2.3 MB free may thus get no snapshot where it got some.

**Remainder.** Release 0.4.0 accepted schedules that exceed the catalog. No instant then has room for all entries, and expiry follows only a new snapshot, so "all or none" would end
every schedule for good. The node halves the list until it fits, and takes the rest once entries have expired. This release refuses such schedules, so no case can set them up through a mount.

**Tests.** `CutStarvationTest.ScheduledSnapshotsShareAnEpochBesideOtherCuts`, which also passed with 250 projects; the mutant `scheduled_snapshots_begin_together`; case 2713.
