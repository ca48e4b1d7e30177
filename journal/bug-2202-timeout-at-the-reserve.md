# Bug 2202: a user's call timed out at root's reserve

**Found by** an independent model tester, from the code and then on real mounts.

**Symptom.** While root replaced a file every 20 ms inside the reserve, a user's `mkdir` gave `ETIMEDOUT` after 20 s. In root's own directory it gave `ENOSPC`
after 1 s, but only because it blocked root for that second.

**Cause.** `ENOSPC` needs a moment without pending frees. On a full volume those frees serve the waiting call; in the reserve they never do. The wait also held the
kernel's lock of the directory.

**Fix.** The wait can be deferred like any other wait for space, and ends with `ENOSPC` after five grace periods without a new maximum of the available space.
The `mkdir` now fails after 7 s. Failing at once was rejected: a user who has just deleted files must get their space.

**Test.** `RootReserveTest.UserGetsNoTimeoutWhileRootReplacesFiles`, with `UserWaitsForItsOwnDeletion` as its control.
