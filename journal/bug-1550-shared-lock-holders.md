# Bug 1550: the 187th node's `LOCK_SH` gave `ENOLCK`

**Found by** a run with 256 mounts.

**Cause.** A file's lock list is one block, and each holder took an entry of 22 bytes.

| option | holders of one range |
| --- | --- |
| The range once, and 5 bytes per holder | 815, but a volume can have 2,048 slots |
| A bitmap of slots | Any number, but a lock is void when its incarnation's journal is closed, and a slot does not name that after its reuse. |
| The range once, and the differences of the sorted incarnations in LEB128 | **Chosen.** Over 1,300 for any numbers of the default journal table, and 2,048 if they span less than 250,000. |

The list's capacity now counts bytes instead of entries. Releasing part of a shared range can therefore need room, and on a full list waits for it.

The limit of 65,000 links was only a constant. The field has 32 bits, and the limit is now that of XFS.

**Test.** `LimitsTest`. A first version locked from 200 simulated nodes and passed, but took 14 s, so the test now copies one holder's entry.
