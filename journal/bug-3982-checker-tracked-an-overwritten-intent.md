# Bug 3982: the simulator's check tracked an overwritten intent

**Found by** the simulator: seed 600035223 at commit 8eb354d4.

**Symptom.** `WriteChecker` reported that the outcome of an intent had changed when its owner dropped the aborted transaction from its journal.

**Cause.** The check was wrong. One command of a transaction was delayed for 4 s, so its intent on an orphan stayed. A peer aborted it and freed the inode
[without a tombstone](../docs/internals/reclamation.md#tombstones), and a create overwrote the sector by a plain write. The check stopped tracking an intent only at a
compare-and-write that replaced it. The owner's removal miscompared, so it rightly took the intent as gone.

**Fix.** A plain write ends the tracking of the intents in the sectors that it stores. The rule is unchanged: the outcome of an intent that is on the LUN never changes.
A reader that has read the intent earlier reads it again because of the journal's `max_pruned_sequence`, as after any removal.

**Test.** `WriteCheckerTest.PlainWriteRemovesOnlyTheIntentsThatItOverwrites`, and the seed.

**Cost.** None for nodes, whose code is unchanged.
