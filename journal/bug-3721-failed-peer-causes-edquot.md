# Bug 3721: a failed peer's report caused a false `EDQUOT`

**Found by** an independent tester of the fix of [bug 2432](bug-2432-unnamed-files-share-no-limit.md) (e09f3497). No release has it.

**Symptom.** A peer linked an `O_TMPFILE` file of 25 MiB under a quota of 40 MiB, and was killed or paused. Another node's write of 4 KiB to such a file gave `EDQUOT`.

**Cause.** The file was in the usage and still in the peer's report. The write slept for 1.5 heartbeat intervals, whether or not the peer was running.

**Fix.** `ReadmitBlocks` repeats the admission after each heartbeat. While peers have reports, it gives `EDQUOT` only after a grace period, with no takeover in progress.

**Tests.** Case 3721, which failed without the fix, and `QuotaAdmissionTest.WriteAwaitsTheTakeoverOfAPeerWithAStaleReport`, which fails with the former sleep too (mutant `stale_report_is_awaited`).

**Cost.** Such an `EDQUOT` takes about four heartbeat intervals, or until the takeover of any unresponsive node.

**Limit.** A report stays too high while its node sends heartbeats but cannot commit.
