# Bug 3925: recounts that retain nothing delay a user's ENOSPC

**State:** open.

**Found by** an independent model tester, on real mounts. The fix of [bug 3842](bug-3842-count-causes-enospc.md) introduced it.

**Symptom.** Beside repeated recounts of empty projects, the slowest `ENOSPC` took 3.0 to 4.7 s, against at most 0.6 s before that fix.

**Cause.** `ReleaseCountSnapshots` reports each recount's snapshot that is being deleted, whatever it retains, and every count ends in that state. The call then repeats its wait, for up to half a lease period.

| option | verdict |
| --- | --- |
| Undo the fix of bug 3842 | A false `ENOSPC` is worse than a late one. |
| Ignore a deleted snapshot that retains few blocks | Its count may fall before the waiting call sees the frees, which would bring that false `ENOSPC` back. Not built. |

**Test.** Case 3925 is an intermittent expected failure. Five concurrent runs of it measured 2.3 to 8.1 s.
