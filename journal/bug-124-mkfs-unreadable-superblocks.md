# Bug 124: `mkfs --force` formatted a mounted volume

**Found by** an independent model tester, in the report "review".

**Symptom.** While the device refused reads of the three superblocks, `mkfs --force` skipped its in-use check and
destroyed a mounted volume.

**Cause.** `FormatVolume` took every failure to open the old volume, except a timeout, for "no volume".
`ToolFence::CheckVolumeIsUnchanged` likewise took two unreadable superblocks for an unchanged volume.

**Fix.** `OpenWithFallback` fails with `EIO` if any sector that may hold a superblock was unreadable, and `mkfs --force`
then needs `--hosts-were-reset`. The fence's check needs one readable sector.

**Test.** `ToolMediumErrorTest.MkfsDoesNotTakeUnreadableSuperblocksForNoVolume` and
`GrowDoesNotTakeUnreadableSuperblocksForItsOwnVolume`.

**Cost.** Reformatting such a device needs `--hosts-were-reset`. A blank device with a bad sector needs neither flag.
