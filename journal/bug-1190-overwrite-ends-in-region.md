# Bug 1190: `fsck --repair` freed the files of the region in which an overwrite ended

**Found by** an independent model tester, as a remainder of bug 1145.

**Symptom.** After zeros up to 1 MiB into the data area, the repair reported success, and salvaged 1,223 of 1,305 intact files.

**Cause.** Group records are first in their region. So the overwrite had removed all evidence of that region's use, and the usage counters too.

**Fix.** If the counters are damaged and the superblock's second copy, the last sector before the data area, is gone too, every region
with a damaged record is searched. A repair restores that copy last, so a repetition after an interruption decides the same.

**Rejected.** Searching region 0 and the predecessors of used regions misses one whose successor is unused. Stopping at the first
intact group record is wrong after an interrupted repair, which has written some.

**Test.** `tests/regression/bug_1190_overwrite_ends_in_region.py`.

**Cost.** After such damage, a check reads up to the whole device even if the volume is nearly empty, and a repair does so twice.

**Limits.** Separate overwrites that destroy the counters and all records of a region, but spare the second copy, still hide that region.
