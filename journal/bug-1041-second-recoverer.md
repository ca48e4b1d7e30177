# Bug 1041: a second recoverer aborted, or recovered the slot's next owner

**Found by** an independent model tester, in the fix of bug 703.

**Symptom.** With SCSI reservations, `evict` of a node that had mapped a file aborted every other node. After a slow preemption,
`fsck` found leaked inodes and blocks.

**Cause.** The wait for a LUN reset rereads the slot. `RecoverSlot` took that last value for the victim's, although the slot was
free or had a new owner.

**Fix.** It reads the slot after the fencing, and stops unless that still names the victim.

**Test.** `ScsiFilesystemTest.SecondRecovererLeavesASlotThatTheFirstHasFreed`. Both of the tester's scripts pass.

**Cost.** One read per recovery.
