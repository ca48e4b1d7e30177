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
not wait for the blocks of a catalog page. Seed 350000735 showed that at commit f502a18a, as 1 of 4,000 new seeds: the catalog is unreadable, and all nodes
crash. The simulator's check has no exemption for it. Neither option below was built.

| option | verdict |
| --- | --- |
| A flag in the slot, which a recovery turns into a request for every project | It still loses the requests of the last heartbeat interval. |
| Store the epoch in the epoch record before the commit, like `last_unlisted_epoch`, and recount each project whose count is older | The fix to try: it needs no block and survives any crash. An ancestor that only seems unreadable, through a stale record, must not cause such a recount of all projects. |
