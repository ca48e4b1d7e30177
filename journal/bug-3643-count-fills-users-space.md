# Bug 3643: a running count kept the volume full for every user but root

**Found by** an independent model tester. It is the rest of [bug 2651](bug-2651-count-keeps-volume-full.md), and release 0.4.0 has it too.

**Symptom.** A user has filled the volume up to root's reserve, and a count is running. Eight seconds after the deletion of 200 MB, a write of 50 MB still gives `ENOSPC`.

**Cause.** The count deleted its snapshot only when no block was left. Other users never get the volume that far.

**Fix.** It does so within two of the largest writes above the reserve.

**Test.** `RootReserveTest.CountReleasesItsSnapshotOnceUsersHaveNoSpace`, with a mutant. The tester's case on real mounts passes too, and is too slow for CI.

**Cost.** No count ends while the volume is that full, so `quota set` and `project recount` wait for space, as they did on a completely full volume.
