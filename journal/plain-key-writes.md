# Key lists by plain writes

**Problem.** A peer's read of a tile took 1.33 CAWs: one to store its key, and a third of one to remove it. That is a tenth of the 12.9 in a tile's life, and
the CAW rate limits the modest and slow LUNs. [The key table](key-table.md) used CAWs only so that a late command could not replace a newer list, since
nobody but a slot's owner changes its lists. Since [deferred intents](deferred-intents.md), a slot stays in quarantine until its owner's plain writes have ended, so half of that reason is gone.

**Decision.** The owner uses plain writes where a fence or a drain exists, and CAWs otherwise. The other half is a write without an answer, which could land after the owner's next one.

| option for such a write | result |
| --- | --- |
| Send it again. | Safe only for the same list, so no key could be added to the row. |
| Drain, and end the incarnation if that fails. | The prototype. A lost SCSI path cannot be drained, so it would have cost the node its unsynced writes and its locks. |
| Drain, and [rotate the reservation key](key-rotation.md) if that fails. | A rotation has the same cost if the remaining path fails next, which is why it is reserved for a shortage of space. |
| **Drain, and make the row unlisted if that fails.** | Chosen. It loses nothing, and reuses the handling of an unusable sector. |

An unlisted row had no exact matches, so a lost path would have ended `ETXTBSY` for a 32nd of the files. The owner therefore keeps updating such a list by CAW, and marks it with
`is_kept_while_unlisted`. Without the mark, the stale list in a read-only sector could refuse writes to a program that has exited.

A successful write used to tell the node that a full thin pool has space again. A write of one sector no longer does, since arrays accept overwrites of mapped sectors.
`1072.read_on_writers_node` showed the opposite case: where a full pool refuses only plain writes, `sendfile` got `ENOSPC` from its key. A refused write is now repeated as a CAW.

## Results

64 nodes in virtual time on modest, which publish tiles at full speed and read each on a peer:
`lab_load --one-read-walks --uid 0 --tile-rate 0 --ingest-mb 0 --threads 16 --read-tiles --warmup 2 --duration 2`. Both builds have the
[second deferred body](second-deferred-body.md). Cells are the range over seeds 1 to 3.

| key lists by | tiles/s | CAWs per tile | p99 (ms) |
| --- | --- | --- | --- |
| CAW | 7,852–7,889 | 2.53–2.54 | 339–371 |
| plain write | 12,631–12,790 | 1.50–1.51 | 231–245 |

The number of commands is the same, so a LUN that limits only commands gains nothing.

**Cost.** After a write without an answer, opens in that row wait for the drain, on SCSI for up to 3 s. If that fails, each peer's recall in the row asks this node, which takes up
to 100 ms, until the node's next incarnation.

**Tests.** `key_row.pml` with `DRAINED_WRITES` passes, and fails without the drain or without the quarantine. The simulator rejects a plain write of a list that lands after a later one, or
after its slot was freed. `EndedIncarnationLeavesTheKeysOfTheNextOwner` gives a slot to the next owner while the previous one can still write, which only a LUN without a drain
could allow, so it now runs on one. `SlotHasNoNextOwnerWhileAWriteOfItsKeysCanLand` covers the other LUNs. Tests that counted CAWs on key lists now count writes of either kind.
History tests that stall a node's data, and then open a file, now select the data area instead of every plain write. `FencingTest` also accepts late writes to the paused
node's own key lists, and to the second deferred body of a file that it had not renamed.
