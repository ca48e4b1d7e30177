# Bug 1043: a silently remapped path damages the volume

**Found by** an independent model tester.

**Symptom.** Under load, with a lease of 6 s, one of two paths led to a blank LUN for 3 s, without a unit attention, about 15 times.
In 4 of 6 runs `fsck` then found leaked inodes and blocks, a dangling entry or an orphan with links. No acknowledged file was lost.

**Cause.** Not confirmed. Reads and miscompares get no identity check, so the other LUN's zeros count as answers. The check that bug 704
added after these runs covers only a compare-and-write that succeeds.

**Status.** Open. No fix has been tried.

**Test.** `ScsiDeviceTest.OpenBugFirstCommandsReachALunThatWasRemappedWithoutUnitAttention` shows the unchecked read, not the damage.
