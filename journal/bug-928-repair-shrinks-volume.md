# Bug 928: `fsck --repair` of sector 8 shrinks a volume without a backup

**Found by** an independent model tester who reviewed the fix of bug 127.

**Symptom.** A format 1 volume of 100 GB lost 37.7 MB of free capacity. So does one of format 2 whose sectors 8 and 112 are
both lost.

**Cause.** No other record says how many unused groups the last region has.

**Fix.** None; it is open. Rounding up to the region's end would bring bug 127 back for up to 2 GiB beyond `mkfs --size`.
The manual says that `grow` restores the capacity.

**Test.** `tests/regression/bug_928_repair_shrinks_volume.py` is an expected failure.

**Cost.** No file is affected.
