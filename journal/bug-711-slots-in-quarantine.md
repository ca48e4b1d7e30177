# Bug 711: quarantines can use up the slots

**Found by** a review of the project's own records, and then shown on real mounts.

**Symptom.** Without reservations, after two of three nodes had crashed, a mount under a new name found no slot.

**Fix.** On SCSI, each rejoin after a write with an unknown outcome also left a quarantine. The fix of bug 1031 ends that,
unless the write's path is lost.

**Why the rest is open.** A node that was neither fenced nor drained cannot be told from a paused one, whose plain writes
can land at any time. They can reach its slot's key lists, so the slot is unsafe for another owner even without pool blocks.
Freeing such empty quarantines was the earlier behaviour, and caused bug 123. The format has a fixed number of slots.
Likewise, where paths share a registration, a new key would readmit a lost write, so that rejoin must wait. That case was
not run.

**Test.** `bug_711_slots_in_quarantine.py`, whose `mount_under_new_name` is an expected failure, and
`ScsiAbortedWriteTest.UnmountLeavesNoQuarantine`.

Since format 3, `mkfs` refuses a SCSI LUN without reservations unless `--accept-quarantine` is given, so this bug and bug 703 need an
explicit choice. The test is `test_mkfs_needs_a_flag_without_reservations`.
