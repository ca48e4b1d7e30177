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
