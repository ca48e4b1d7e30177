# Bug 2206: a transient medium error made a recount wrong

**Found by** the simulator: seeds 401, 5002673, 5103206 and 5104794 at commit 79677b3d.

**Symptom.** `fsck` found more files than the project counted, long after the device had recovered. Nothing had been logged about the count.

**Cause.** A recount took an unreadable inode, directory or counter for an absent one, and stored the result.

| option | verdict |
| --- | --- |
| Fail until every record is readable | One lost sector would keep the project uncounted, its snapshot retained and its walk repeating for good. |
| **Repeat while the snapshot is under three lease periods old, then store the count with a warning** | Short faults heal, and a long walk is not repeated. |

A change whose project or previous counter cannot be read is still dropped, because failing it would spread the damage to healthy files. The simulator
already omitted the comparison of usage after a dropped change. Four more such places now report it: the accepted incomplete count, a damaged catalog,
a damaged ancestor and the damaged journal of a slot's previous owner. The known issues list them.

**Test.** `QuotaTest.RecountOutlastsATransientMediumError`.

**Later.** Each dropped change and each incomplete count now [requests a recount](recount-requests.md), and the simulator omits no comparison
(`RecountRequestTest.AncestorIsUnreadableDuringAWrite` and `IncompleteCountIsRepeated`).

**Still open.** A request that a full volume or a damaged catalog cannot take stays in memory, and ends with its node. It cannot precede the change, since a deletion must
not wait for the blocks of a catalog page. A flag in the slot, which a recovery turns into a request for every project, would shrink the loss to one heartbeat
interval. That is the fix to try, and was not built.
