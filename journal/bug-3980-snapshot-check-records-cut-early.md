# Bug 3980: the simulator's check recorded a cut too early

**Found by** the simulator: seeds 600021192 and 600023214 at commit 8eb354d4.

**Symptom.** The check reported that a snapshot lacked an entry, or had another size of a file than at its cut.

**Cause.** The check was wrong. It took any first commit in a new epoch as the end of the cut, because a node that has sealed every journal may commit although the device refuses the epoch record.
A node that restarts recovers its predecessor before it acquires a slot. Those commits change no record that a snapshot can contain, and do not wait for a cut (`EpochGate::SetCallbacks`).
Since commit a5c14208 (bug 2615), `RecordLocksAcrossCut` can read the epoch record before them, so they have the epoch of a cut that is still sealing. In the first seed, a peer whose journal
was not yet sealed then committed a rename. The snapshot correctly included it: it is [what a power failure at step 3 would leave](../docs/internals/snapshots.md#the-cut).

**Fix.** A commit ends the cut only if its journal may be that of a live or recovering slot. The check compares the same values as before.

**Test.** Both seeds are in `PreviouslyFailedSeedTest`.

**Cost.** None. Nodes are unchanged.
