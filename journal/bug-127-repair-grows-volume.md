# Bug 127: `fsck --repair` of sector 8 grew the volume

**Found by** an independent model tester, in the report "operator".

**Symptom.** After `mkfs --size 300M` on 1 GB, the repair of a zeroed volume record extended the volume over the whole
device, and nodes overwrote the data there.

**Cause.** The check substituted the device's size for the lost `group_count`, and never read the backup.

**Fix.** The tree is still checked against the device's size. `InferGroupCount` then takes the backup's count, and
raises it to cover the owned blocks and the region records. The backup alone would not do: format 1 has none, and it
lags after an interrupted `grow`, so files would be cut off.

**Test.** `RepairTest.RebuiltVolumeRecordKeepsTheSize` and `VolumeRecordWithoutBackupCoversAllRegionsAndFiles`.

**Cost.** Without a current backup, the volume loses the unused groups of its last region (up to 2 GiB) until a `grow`.
