# Bug 301: a slow host with several paths was taken over

**Found by** an independent model tester (report `scsi`).

**Symptom.** With four paths and 3.3 to 5 s of latency, or with standby paths and 10 s, peers took over a live node. A
medium error that took 5 s was never reported.

**Cause.** A read or heartbeat got 3 s while another path was not stalled. Its late answer was discarded, and ended the
stall of that path, so there was always another path and no copy was ever awaited.

**Fix.** The copies of a command share `CommandCopies`, and the first answer counts. A refusal of a heartbeat counts as
unknown if an earlier copy had no answer. Doubling the timeout was rejected: with 10 s of latency, the third copy would be
answered after 19 s, and the next heartbeat would land 19 s after the first.

Two other sites took 3 s of silence for a failure. A path that was slower than that never returned to service, and a key
was abandoned if its paths were slow while a path without it was fast.

**Tests.** `ScsiSlowHostTest`, `ScsiDeviceTest.SlowMediumErrorIsReportedOnManyPaths`, `SlowPathReturnsToService`,
`RefusedHeartbeatIsUnknownWhileAnEarlierCopyIsInFlight` and `ScsiReservationsTest.KeepsAKeyThatOnlyASlowPathHas`.

**Cost.** One more allocation per command.
