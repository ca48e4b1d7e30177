# Bug 2234: an unreadable copy failed changes of the live record

**Found by** seed 5000754.

**Symptom.** `open` with `O_TRUNC` gave `EIO`, although the file's own sectors were intact.

**Cause.** The first change after a cut read the previous copy, to carry on its list of older ones.

**Fix.** The new copy lists the unreadable one alone, and readers follow the chain. The reclaimer keeps a copy that is first in such a list. A replaced
attachment is retained if the copy is unreadable. Treating the copy as missing would have let a transient error drop older versions.

**Test.** `RepairVersionsTest.UnreadableCopyStopsNoChangeAndLosesNoVersion`.
