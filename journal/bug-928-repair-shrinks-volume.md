# Bug 928: `fsck --repair` of sector 8 shrinks a volume without a backup

**Found by** an independent model tester who reviewed the fix of bug 127.

**Symptom.** A format 1 volume of 100 GB lost 37.7 MB of free capacity. So does one of format 2 whose sectors 8 and 112 are
both lost.

**Cause.** No other record says how many unused groups the last region has.

**Fix.** `mkfs` writes the last group's empty record, which the format allows, and the repair looks for it. Rounding up to the
region's end would bring bug 127 back.

**Test.** `tests/regression/bug_928_repair_shrinks_volume.py`.

**Grown volumes.** The same write in `grow` restored the capacity, but failed
`LabelsTest.ToolsWithoutTheMaintenanceLockWriteOnlyBeforeTheDataArea`, a rule that protects files. Format 3 instead has a size label in
sector 129, which `mkfs`, `upgrade` and `grow` write. The test is `928.grown_capacity_survives_both_volume_records`, and the cost is one
compare-and-write per `grow`.
