# Bug 1524: identity checks doubled the round trips on SCSI

**Found by** an independent model tester, with a model of an array behind `SG_IO`. The benchmarks use the disk server, which has no such checks.

**Cause.** Since [bug 1043](bug-1043-remapped-path-damages-volume.md), an INQUIRY followed nearly every answer. Without FUA, a MODE SENSE followed that.

**Fix.** A read's check is sent beside it. That leaves a remapping between the two, whose unit attention Linux's ALUA handler can consume. The kernel
still counts it in `ioerr_cnt`, so the node reads that file after each command, for all LUNs of the target. If the sum has changed since before the read,
or cannot be read, the check follows the answer as before. The node's own errors need no subtraction, since they only cost a concurrent read
its shortcut. MODE SENSE is sent beside INQUIRY.

**Rejected.**

- The counter and the periodic check alone, as the tester proposed. That would also save the commands. But the fixed cases of bugs 704 and 1043 remap a
  path without any unit attention, and by reading they would lose synced files again.
- The same shortcut for writes. Another command can receive the unit attention and complete a moment after the write, which would then be lost.

**Gain.** Round trips on real mounts and the tester's model, with 5 ms per command, on a shared machine with 32 cores. Each figure is the range of
the medians of 30 files in three alternating runs. The model has no `ioerr_cnt`, so it was given constant ones.

| | checks that take no time | with FUA, before | after | without FUA, before | after |
| --- | --- | --- | --- | --- | --- |
| a publish | 25.7 to 26.4 | 50.8 to 50.9 | 32.4 | 77.0 to 77.7 | 32.3 to 32.9 |
| a peer's open and read | 11.7 to 12.3 | 23.1 to 23.3 | 12.8 to 13.4 | 34.4 to 34.8 | 12.9 to 13.4 |

**What remains.** A publish there still sends 34 INQUIRY commands, so an array at its command limit gains nothing. A read that is in flight at
a remapping can now return the other LUN's data if the array raises no unit attention, or if the kernel counts it only after the read has returned.
Both need a path that [changes its LUN](array-assumptions.md). A target with more than 16 LUNs keeps the old latency.

**Test.** `ScsiIdentityCheckTest`, whose `ReadTakesOneRoundTripAndWriteTwo` fails without the shortcut; `ScsiNexusErrorCounterTest`; and
`test_device_follows_the_kernels_error_counters` on LIO. The cases of bugs 704 and 1043 now run with the counter.
`ReplyThatArrivesAfterTheMappingHasReturnedIsIgnored` holds only its read, since it expected no other command beside that.

## The target of 10% is missed

Since path walks, a publish on that model takes 9.8 round trips with checks that take no time, 16.2 with constant error counters, and 19.3 without counters, as in the
tester's script. The difference of 6.4 is the check after each of its six rounds of writes.

Three of those are the commits of `open`, `fsync` and `rename`. Only a check that follows such a commit shows that it has reached this LUN and not a clone, so the floor
without a weaker promise is 12.8 round trips, or 31% more. Reaching it would take a transaction whose intents and commit share one path, so that the commit's check covers them all. Group
commit and the choice of paths are in different layers, and that was not built.

## Checks that overlap

The figures above are from an idle node. On a busy one, each path nearly always had a check running, which a command had to wait for before its own could start.
These are publishes of 100 KB without path walks, on the mock target with 0.9 to 1.1 ms per command. "Beside reads" adds 8 threads that read with short pauses, for a node's other work.
Each cell is the increase over checks that take no time, with which a publish takes 7.2 ms, or 8.2 ms among 6 threads, and the INQUIRY commands per other command.

| paths; load | one check at a time | two | **four** |
| --- | --- | --- | --- |
| 4; one thread | 84%; 0.99 | 84%; 0.99 | 84%; 0.99 |
| 4; one thread beside reads | 131%; 0.87 | 101%; 0.98 | 89%; 0.99 |
| 4; 6 threads | 128%; 0.95 | 118%; 0.97 | 106%; 0.97 |
| 4; 6 threads beside reads | 178%; 0.74 | 134%; 0.92 | 117%; 0.97 |
| 2; 6 threads beside reads | 180%; 0.39 | 138%; 0.60 | 124%; 0.84 |

So a busy node's publish is 8 to 21% faster, for up to twice the INQUIRY commands. An array at its command limit fills the path's slots for metadata, and the path then returns to one check at a time.
A command also waits for the checks that started before its own, since one of them may have seen a remapping that has ended since.

**Tests.** `WriteDoesNotWaitForTheCheckOfAnEarlierOne`, `UnansweredChecksLeaveASlotForAHeartbeat`, and `LaterCheckDoesNotOverruleOneThatFindsAnotherLun` with the mutant
`scsi_later_check_overrules_earlier`.

## Why 10% needs a weaker check

A host knows that an INQUIRY ran after a write only if it sent it after the write's answer: `SG_IO` has no ordered tasks, and the kernel can requeue either command. So each call that must
not be acknowledged from a clone takes one more round trip, and a publish has three. These ways around that were considered, and not built:

| option | gain | what it gives up |
| --- | --- | --- |
| A write's check runs beside it, and counts once the nexus is idle and `ioerr_cnt` is unchanged. | all, when idle | A remapping without a unit attention between the check and the write loses a synced file. `CheckBesideAReadConfirmsNoWrite` forbids that. |
| A successful commit is its own check, as a heartbeat is. | 3 of 6 | A clone that is newer than the node's last commit accepts it, and `fsync` succeeds. |
| The intents' check runs beside the commit, on one path. | 3 of 6 | The commit is sent before the data is confirmed. If the check then has no answer, the node must end its incarnation, so an ordinary path failure would cost its locks. |

The model charges an INQUIRY as much as a write with FUA. An array answers it from its controller's memory, so the real cost is probably lower. None was measured.

The first version of the overlapping checks opened no real LUN at all. It compared the time of the next check, read from the clock, with an earlier reading,
so that time was always in the future. A virtual clock stands still between the two readings, and only the tests against LIO failed.
