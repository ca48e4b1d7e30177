# Bug 2061: three faults of mounting a write-protected snapshot

**Found by** an independent model tester, on real mounts. **Open.** The causes are inferred from the code.

| condition | symptom | likely cause |
| --- | --- | --- |
| The LUN changes after the mount. | A mapping showed old data at 1.2 s. From 8 s on, calls gave `ETIMEDOUT` instead of `EIO`, and a page fault still waited after 12 minutes. Reproduced twice. | `SnapshotDevice` fails every command, so the node repeats its rejoin for ever, and logs damage that does not exist. |
| The LUN has another host's registration. | The mount fails. It succeeds without reservations, and on a copy without registrations. | `IsWriteProtected` accepts only `kNoSpace`, but gets a reservation conflict. |
| All slots are in use. | The mount fails. One run. | The join in memory needs a free slot. |

The same tester found no loss in 10,400 files written beside `trim` and faults, or in 84 repairs after random damage. UNMAP on SCSI and damaged
overflow blocks of key lists were not tried. Two leads remain: a refused UNMAP is logged as a damaged sector, and `status --check` ignores the files that a scrub could not verify.

**Test.** None yet. [Unmerged work](unmerged-work.md) names the commit with the scripts.
