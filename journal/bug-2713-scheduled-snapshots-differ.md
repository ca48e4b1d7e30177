# Bug 2713: one hour's scheduled snapshots had different instants

**Found by** an independent model tester of 0.4.0.

**Symptom.** A directory that a peer moved between projects was in both of their snapshots.

**Cause.** `CreateDueSnapshots` added each entry in its own transaction, and any cut in between changed the epoch.

**Fix.** `BeginSnapshots` adds all entries in one transaction, which may write several pages of the catalog. Holding the claim of [bug 2704](bug-2704-cuts-starve-slow-node.md) over
the series was rejected: a claim is a hint with a timeout, and 500 transactions outlast it.

**Remainder.** If that transaction fails, for example on a volume with room for only some of the snapshots, the node adds them one by one as before. Some snapshots with
different instants seemed better than none.

**Tests.** `CutStarvationTest.ScheduledSnapshotsShareAnEpochBesideOtherCuts`, which also passed with 250 projects; the mutant `scheduled_snapshots_begin_together`; case 2713.
