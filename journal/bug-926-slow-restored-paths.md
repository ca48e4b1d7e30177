# Bug 926: restored paths that were slow were never admitted

**Found by** an independent model tester who reviewed the fixes of bugs 121 and 301.

**Symptom.** After a deletion of all paths for 3 s, a host whose commands took 4 s sent no heartbeat and was taken over.

**Cause.** The fix of bug 121 asked each path in turn for its registration, and discarded an answer after 3 s.

**Fix.** It asks all paths at once, with the command timeout, and within a second of their return. The query still adds one
command's latency to the outage, so a host whose outage and two latencies exceed about 13 s is taken over.

**Test.** `ScsiReservationsTest.KeepsItsKeyIfTheRestoredPathsAreSlow`.

**Cost.** A path that stops answering during the query delays a rejoin by up to 15 s.
