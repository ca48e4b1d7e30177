# Bug 1661: a reset hid that the write cache had been enabled

**Found by** reading the code while trying to show the remainder of [bug 706](bug-706-array-assumptions.md).

**Symptom.** On the mock target without FUA, the cache was enabled, a write succeeded, and the array reset before the next MODE SENSE.
The write was acknowledged and lost.

**Cause.** The check after each write passed unless MODE SENSE reported an enabled cache. A transport error, NOT READY or a reservation
conflict passed, and so did a cache that the reset had disabled again. The window was one check, not the 4 s that bug 706 recorded.

**Fix.** On such a LUN, a write counts only if a later MODE SENSE reports a disabled cache, and its path has had no unit attention since.
Otherwise its outcome is unknown, and the node repeats it.

**Test.** `ScsiDurabilityTest.WriteIsUnknownIfTheArrayResetsBeforeItsCacheIsChecked`, which failed before the fix.

**Cost.** No command without a fault.
