# Bug 1141: `extract` and `scrub` skipped files after refused reads

**Found by** an independent model tester.

**Symptom.** With 200 consecutive reads refused, `extract` omitted 3 to 84 of 1,000 files without listing them, in 39 of 40 runs. Twice it exited with 0.

**Cause.** To tell damage from a deletion, the walk reads the record that points to a damaged one again. A refused read gave zeros, which
all three sites took for a freed block.

**Fix.** Offline, nothing excuses damage. Online, a sector without a record excuses it only if the device has refused no read of that sector.

**Test.** `ExtractOutageTest` and `ScrubTest.DoesNotTakeARefusedReadOfTheParentRecordForADeletion`.

**Cost.** `scrub` keeps the numbers of the refused metadata sectors in memory.
