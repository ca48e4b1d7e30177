# Bug 3842: an automatic recount gave ENOSPC to a job with a constant use of space

**Found by** an independent model tester. It is a remainder of [bug 3643](bug-3643-count-fills-users-space.md).

**Symptom.** On a volume that was 94.5% full, a user replaced files of 5 MB during a recount. One write of 100 gave `ENOSPC`, and over 20 after a crash of the counting node.

**Cause.** The count's snapshot retains the deleted files. Its node released it only at root's reserve, and the frees follow several heartbeats later. The writer saw no pending free, and gave up.
After a crash, no node checked the snapshot until its adoption.

**Fix.** A user's call that lacks blocks deletes the recounts' snapshots if they retain as many, and at least 1 MiB. It repeats its wait while one is being deleted, for up to half a lease period.
The node that maintains the catalog also releases them at the reserve, which leaves root's writers the reserve as their margin.

An earlier release, once a snapshot retains more than is available, was rejected without a measurement. It halves the space in which a count can end, and a fast writer still uses the rest before the frees.

**Tests.** Case 3842, and `RootReserveTest.UserGetsTheBlocksThatACountRetains` with its mutant.

**Cost.** Two reads of the catalog for each call that lacks space on a volume with projects. `ENOSPC` comes a few heartbeats later while the snapshot of a count is being deleted.

**Left open.** A volume under 1 GB has no reserve, and releases the snapshot only once it is full. The same late release applies to root if it writes the whole reserve within a few heartbeats.
