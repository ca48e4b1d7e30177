# Bug 1147: `scrub` listed no lost writes before a takeover

**Found by** an independent model tester.

**Symptom.** After the only node was killed, `scrub` did not list the file that it had been writing.

**Cause.** A write lock counted as void only once its holder's journal was closed, which takes a running peer.

**Fix.** It also counts if the holder has lost its slot, or sends no heartbeat in the scrub's first lease period.

**Test.** `tests/regression/bug_1147_scrub_before_takeover.py`. The live node of `ScrubTest.ListsFilesWithTheMarkOrAVoidLock` now sends heartbeats.

**Cost.** A scrub that meets a write lock waits for its holder's next heartbeat, at most one lease period in all.

**Without the fix.** The regression case fails on f544e51: the list is empty.
