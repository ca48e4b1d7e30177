# Bug 925: an interrupted upgrade of a crashed volume refused to repeat

**Found by** an independent model tester who reviewed the fix of bug 216.

**Symptom.** With SCSI reservations, `upgrade` was killed after converting sector 0. The second run refused the node that
the first had fenced, and no release mounted until a run with `--hosts-were-reset`.

**Cause.** The preemption was recorded only after the superblocks, and a key that is already gone proves nothing.

**Fix.** The slot is marked directly after its preemption, before the format changes. The first version assumed that
format 1 cannot hold the mark, but its decoder ignores trailing bytes.

**Test.** `NextUpgradeTest.PreemptionOutlastsAFailedRunAndAnUnreadableJournal`.

**Cost.** An interruption between a preemption and that one write still needs the flag. The previous release mounts then.
