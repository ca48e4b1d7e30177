# Bug 1541: a clone's mount reset the LUN once per node, or reported its name as in use

**Found by** two independent model testers.

**Symptom.** An array's clone of a volume with 8 live nodes got 8 LUN resets and 8 quarantines, each of which needed its own
`release-quarantine`. A host that had the origin mounted could not mount the clone: its name was "in use".

**Cause.** A clone has no registrations, so each slot looks like an interrupted preemption. `FindPredecessors` took a running process
for the owner of a slot, without asking which LUN that process uses.

**Fix.** A node reads the slot table and the registered keys before a reset. The reset covers each slot's key that was absent, and a
node's resets run one at a time. "All keys that were absent" would be wrong, since it includes keys that are registered later.

A running local process now counts like a remote one: its name is in use if it heartbeats on this LUN within 16 s, or if its slot is in
recovery. `release-quarantine --all` frees every quarantine.

**Test.** `ScsiFilesystemTest.CloneOfAMountedVolumeIsResetOnce` had 6 resets for 6 nodes before the fix, and has 1. Also
`HostMountsACloneOfItsMountedVolumeUnderTheSameName` and `OperatorCommandsTest.ReleaseOfQuarantinesNeedsEitherANameOrAll`.

**Cost.** One read of the slot table and one READ KEYS per reset. Each node that mounts the clone during its recovery can send one reset.
Counting every running process as remote caused [bugs 1762 and 1763](bug-1762-second-mount-takes-over-stopped-node.md). It now applies only
to a process that has opened another LUN.

**Not understood.** `test_preemption_waits_for_a_write_inside_the_target` on LIO failed in 2 of 9 freshly booted runs after this change, and in none of 7
before it. Both failures came at a load average of about 100 or more. The reset did wait for the write, but the concurrent preemption gave `ETIMEDOUT` instead of
success, which is safe. The guess is that LIO's reset races with that command's completion, and can abort it.
