# Bug 3910: LIO's preemption does not wait for most victims' writes

**Found by** a trace of LIO's aborts, made to explain a test that accepted two results. Release 0.4.0 has it too.

**Symptom.** PREEMPT AND ABORT succeeds while a write of the victim is stalled in the backstore, and that write lands afterwards. The recovery takes the success
as proof that the victim's commands have ended, and frees its pool without a quarantine. The overwrite of a reused block follows by reading, and was not reproduced.

**Cause.** `target_scsi3_pr_reservation_check` labels each command with the key of the registration that LIO records as the reservation's holder, also for the type
"all registrants". A preemption aborts the commands that have the victim's key. Whenever the two tests of a stalled write passed, their victim must have been that holder.

| backstore, on Debian's Linux 6.1.197 | the victim is the holder | another host is |
| --- | --- | --- |
| `iblock`, with the back end | waits for the write | succeeds during the stall |
| TCMU, with `sg_persist`, one run each | waits for the write | succeeds during the stall |

**Open.** One fix was tried and undone. On a target that is identified as LIO, `ScsiDevice::PreemptAndAbort` returned `kKeyAlreadyRemoved` instead of success.
The recovery then treats the preemption as unfinished: it waits for a command timeout, resets the LUN and leaves a quarantine. The LIO filesystem test ran once in each form:

| `memory_backstore` reports | result | from the dead node's takeover to its recovery | blocks left in quarantine |
| --- | --- | --- | --- |
| its usual vendor, `TEST` | passes, because the fix does not apply | 1.3 s | 0 |
| `LIO-ORG` and `TCMU device` | all tiles are intact and `fsck` finds no problem, but the test requires an empty quarantine | 20 s | 756 |

No write was stalled in these runs. The fix is incomplete in two ways. A TCMU handler answers INQUIRY itself, so the only accepted backstores need not be
identifiable as LIO. And a key rotation still trusts its own preemption, and has no quarantine to fall back on. The manual therefore calls LIO with reservations unfit.

Another option is untried. The trace shows that LOGICAL UNIT RESET does wait for such a write, so a reset after each preemption on LIO should close the gap.
It would abort every node's commands at each takeover and key rotation, which needs many runs of the LIO filesystem test.

**Test.** `test_open_bug_preemption_skips_a_write_of_a_host_without_the_reservation`, an expected failure. The other two tests now select their holder.
