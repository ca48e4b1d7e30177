# Bug 2061: three faults of mounting a write-protected snapshot

**Found by** an independent model tester, on real mounts.

| condition | symptom | cause | fix |
| --- | --- | --- | --- |
| The LUN changes after the mount. | From 8 s on, calls gave `ETIMEDOUT` instead of `EIO`, and a page fault still waited after 12 minutes. The log reported damage that did not exist. | `SnapshotDevice` fails every command, so the node never rejoins, and page faults wait for a rejoin without limit. | The front end abandons the running requests and answers later ones with `EIO`. Writes get a reservation conflict, so that the next heartbeat drops the pages. The log ends. |
| The LUN has another host's registration. | The mount failed. | The probing compare-and-write got a reservation conflict, which a writable LUN gives too. | `IsWriteProtected` then registers a temporary key and repeats it. |
| All slots are in use. | The mount failed. | The join in memory needs a free slot. | `EnsureFreeSlot` recovers one slot in memory. |

Unmounting after a change was rejected: programs would see an empty directory instead of an error. Retrying a failed mount as a snapshot would avoid the
temporary key, but a mount that finds no slot fails before it registers.

Two leads of the same tester were confirmed. A refused UNMAP was logged as a damaged sector, and now only fails `trim`. `status --check` ignored the
files that the last scrub could not verify, and now lists them.

That tester found no loss in 10,400 files written beside `trim` and faults, or in 84 repairs after random damage.

**Tests.** `regression.2061.*`, `ScsiFilesystemTest.ReservationDoesNotHideWriteProtection` and `StatusTest.UnverifiedFilesOfAScrubAreAProblem`.

## Reads that mixed two states, after 0.4.0

**Symptom.** For up to two seconds after the LUN had changed, reads returned parts of its new state.

**Fix.** `SnapshotDevice` reads the volume record and the slots after each read, and fails the read if they have changed. Concurrent reads share one check.

**Test.** `read_returns_no_later_state`, which fails on 0.4.0.

**Cost.** On such a mount, each read takes one or two more round trips, and each check reads the slot table. Mappings keep the old state until the next periodic check.
