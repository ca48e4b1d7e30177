# Bug 1507: the root, the volume record and their copies shared 64 KiB

**Found by** an independent model tester, on a model of a SCSI array.

**Symptom.** With the first RAID strip unreadable, every path gave `EIO` and no node could mount.

**Cause.** The copies were in sectors 104 to 112.

**Fix.** They are now in a backup area at the end of the metadata. A node also uses the superblock's second copy, so it mounts without
the first 128 KiB. An upgraded volume must find four sectors without allocating:

| source | verdict |
| --- | --- |
| the padding before the data area | First choice, but the upgrade from format 1 can use all of it. |
| the end of the journal table | Rejected: it moves every journal's backup, which can be the only intact copy. |
| the end of the region table | Rejected: a fully grown volume uses it. |
| the last slot's open file lists | Second choice. They are hints, and every volume has at least 32. |

The first version put all four records into one block. The sweep of bad blocks showed that the loss of the volume record's backup then
also stopped changes of the root, so the area in the padding now spans two blocks.

**Tests.** `AdjacentDamageTest.NodeMountsAndReadsWithoutTheFirstStrip`, `Format2UpgradeTest` and `VolumeLayoutTest`.

**Cost.** No additional command without damage.

**Open.** The slot table is contiguous, from 128 KiB on. Damage that covers all free slots stops new mounts.
