# Bug 3000: `repair` failed on a leaf with over 20 subdirectories in a snapshot

**Found by** reading the code during the fix of bug 2601.

**Symptom.** The rebuild failed with `E2BIG` at each attempt, and the leaves that it had sealed gave `EIO`.

**Cause.** Each moved subdirectory needs a copy, and the allocation log holds 21 orphans.

**Fix.** After `E2BIG`, the rebuild advances each subdirectory's change time in a transaction of its own, which makes the copy.

**Test.** `RepairVersionsTest.RebuildMovesALeafWithMoreCopiesThanATransactionCanHave`.
