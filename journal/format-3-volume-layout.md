# Reserved space in format 3

**Problem.** Snapshots, several LUNs, an event log and a faster search for space each need volume-level records. `upgrade` must work on
a full volume and move no table.

| record | address | why |
| --- | --- | --- |
| epoch record | sector 10 and the backup area | The proposed backup in sector 113 would repeat [bug 1507](bug-1507-copies-share-a-strip.md). Both copies are written at once, so that zeros never mean epoch 0. |
| scrub result, region summary | unused sectors before the slot table | They are hints, so they need no backup. |
| ring of events | the end of each slot's open file lists | A ring in the data area could not be allocated on a full volume, which is when it is needed. |

`open_record_count` includes the reserved sectors, so an upgrade from format 2 changes no field from which a table's address follows.
An upgraded volume has 56 open file lists per slot instead of 64.

**512 slots** are the default from 100 GB on. Their areas take 172 MB, so a smaller device keeps 256; otherwise `mkfs` would refuse sizes that
it used to accept. The slot table and each row of the key table, which nodes read whole, double to 256 KiB.
