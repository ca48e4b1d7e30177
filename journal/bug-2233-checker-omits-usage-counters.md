# Bug 2233: the simulator rejected `ENOSPC` from a truncation on a full thin pool

**Found by** seed 5112050.

**Symptom.** The pool refused the intent on a quota's counter, and `open` with `O_TRUNC` gave `ENOSPC`, as documented. The checker found no fault for that.

**Cause.** It takes every record in an allocated block, apart from inodes, for a part of a directory, which no change of a file's contents needs.

**Fix.** A refusal of a usage counter by a full thin pool explains `ENOSPC` from any change on that node. Since the fix of bug 3100, a medium error there explains no error.
Release 0.4.0 accepted the refusal of any record of a directory too, which was too wide; counters now have their own `SectorUse`.

**Test.** `HistoryCheckerTest.FullThinPoolCanRefuseTheUsageCounterOfAWrite`.
