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

## The remainder: separate overwrites

**Shown** on real mounts with 0.3.2, on a full volume of 32 MB. One overwrite zeroed the metadata but spared the superblock's second
copy, and others zeroed group records. The repair reported success, and lost 29 intact files with the first region's record gone.
With those of the last regions gone it lost 57, because it also inferred a smaller size and never looked beyond that.

**Cause.** Both earlier fixes guessed from other damage whether a region without any record had been used. Nothing on the LUN says so.

**Fix.** The guesses are deleted. If the counters are damaged or show missing inodes, every group without a bitmap is searched, and
so is the rest of the device if the size is inferred. Inodes that were never committed can no longer end that search early.

**Rejected, by reading.** The sum of all journals' usage could stand in for the counters. But a repair corrects only the slots, and
a zeroed journal looks like an unused one.

**Test.** The variants `separate_overwrites` and `last_regions` of the same regression file.
`RepairSizeTest.SearchesOnlyUsedRegionsAndCoversTheirGroupsWithoutRecords` allowed 64 MiB of reads on a device of 512 MiB, and so required
the bug. Its successor `SearchesUnusedRegionsOnceAndCoversGroupsWithoutRecords` allows the device's size plus those 64 MiB.

**Cost.** None unless region or volume records are damaged and inodes may be missing. Then the device is read once: a repair remembers
the groups that hold no record, and reads 8 groups at a time. A case of bug 1145, on a nearly empty volume of 20 GB and a busy
32-core machine, took 6 s before, 41 s with every sector decoded, and 25 s with a first pass that skips sectors of zeros.
