# Bug 1761: one sector's HARDWARE ERROR counted as an outage

**Found by** an independent model tester, in the fix of bug 1505, on a modelled array; 2 of 2 runs.

**Symptom.** One sector answered with sense 04/44/00 or 04/00/00. If it held a free slot, a mount had not finished after 60 s. If it held file data,
`extract` exited with 8 after 155 s, and named no file. Release 0.3.2 mounts at once, and extracts the other 19 of 20 files.

**Cause.** `IsSectorError` takes these codes for a state of the LUN, so the command was retried and never bisected. That is right for a failing
controller, where 0.3.2 discarded accepted writes. The code alone cannot tell the two cases apart.

**Fix.** Such a rejection counts as damage once it has lasted a command timeout, another command of the same kind has just succeeded, and one more
attempt is rejected. A read sends that other command itself, to a random sector.

| option | result, by reading |
| --- | --- |
| Decide at the first rejection. | A controller that rejects some commands for a few seconds would cause `EIO` and lose writes. |
| Always read sector 0. | It can be damaged too, or stay in the cache of an array whose disks have failed. |
| Let a successful read decide about writes. | An array that rejects only writes would lose accepted ones, which is bug 1505. |
| Wait for the timeout in each command. | Bisecting 128 KiB would take nine timeouts. So commands that overlap a rejected range skip the wait for a minute. |
| The same timeout for heartbeats. | 15 s are nearly the lease. They wait 3 s. |

**What remains.** Each separate bad range costs a process 15 s. A tool that sends no other write still times out on a write to such a sector.

**Test.** `ScsiSectorErrorTest`; the bisection and the mount fail without the fix. The other two cases check that it fails no call needlessly.
The tester's `extract` now copies 19 files and exits with 4 after 15 s.
`ScsiLunStateTest` has a new state that rejects only writes. The mutant is `scsi_sector_error_needs_no_evidence`.

**Cost.** No command on a healthy LUN.
