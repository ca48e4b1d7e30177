# Bug 121: the deletion of all paths discarded writes and locks

**Found by** an independent model tester (report `scsi`).

**Symptom.** A second after Linux had deleted the last path, the node logged a reservation conflict and rejoined, although
no peer had taken it over.

**Cause.** `PathSet` forgot a path's confirmed key together with the path, and took "no path has the key" for a preemption.

**Fix.** The key stays valid after the removal of its paths, so writes wait. That alone would not do: a returning path
needs a witness, and there is none. It is now admitted without one if the array still has the key for it, and every
REGISTER of that key has been confirmed. Otherwise the key may be one that this host restored after a preemption, and the
node rejoins as before.

**Tests.** `ScsiFilesystemTest.CallsOutlastTheDeletionOfAllPaths` and
`ScsiReservationsTest.KeepsItsKeyThroughTheDeletionOfAllPaths`. `DeletedPathThatRestoredAPreemptedKeyCarriesNoWrite` and a
mutant guard the exception.

**Cost.** A preempted host that has lost a path under its key notices the preemption up to 3 s later. The LUN refuses its
writes meanwhile.
