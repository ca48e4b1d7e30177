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

## Requests that ended with their node

**Found by** the simulator: seed 350000735 at commit f502a18a, as 1 of 4,000 new seeds. The catalog is unreadable, and all nodes crash.

**Cause.** A request that a full volume or a damaged catalog could not take was only in memory. So was the request to repeat an incomplete count, for up to a day.

| option | verdict |
| --- | --- |
| Store it in the catalog before the change | A deletion must not wait for the blocks of a page. |
| A flag in the slot, which a recovery turns into a request for every project | It still loses the requests of the last heartbeat interval. |
| Every takeover requests all recounts | Each crash would walk every project. |
| An epoch in the epoch record, below which every count is repeated | One `remove-tree` on a full volume would walk every project, with snapshots that retain blocks. |
| **That epoch, and a bit per project** | It needs no block. A node of 0.4.0 ignores the field. |

**Fix.** The commit hook sets `EpochRecord::pending_recounts` first (rule Q8). An incomplete count leaves `requested_count_epoch` above 1, as 0.4.0 did, and the node that
maintains the catalog repeats it.

**Tests.** `RecountRequestTest.NodeFailsAfterAWriteBelowAnUnreadableAncestor`, `NodeFailsAfterAWriteBesideAnUnreadableCatalog`, `NodeFailsAfterItHasRemovedATreeOnAFullVolume`
and `NodeFailsAfterAnIncompleteCount`.

**Cost.** 36 bytes in the epoch record. One read and one compare-and-write per node, project and epoch on such a volume. With a counted project, one node reads the epoch record every ten
heartbeats, or after each one while snapshots exist. A count that a node of 0.4.0 makes beside newer nodes is repeated after six lease periods instead of at once.

**Still open.** The request is only in memory if the epoch record refuses its write too, since a deletion must work then. A node of 0.4.0 drops the field when it changes that record.
