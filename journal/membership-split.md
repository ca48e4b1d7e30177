# The parts of membership, and orphans that never came back

## A grace period waits for every live node

Under space pressure a grace period skipped a node that had missed three heartbeats. A node that
opened a file, paused for 3 s and was never taken over then got `ESTALE` if a peer had unlinked it.

| option | result |
| --- | --- |
| Keep skipping, and document it | Loses an open file's data without any failure. |
| Skip only for files that the node cannot have opened | Unknowable: an open writes nothing to the LUN. |
| **Wait until the takeover** | Chosen. |

The cost: while a node is unresponsive, no newly deleted file is freed, for up to 16 s. On a full
volume writes wait and directory changes fail with `EAGAIN` meanwhile, and a node that fills its orphan
queue waits too. In `DirectoryChangeGetsPendingFreesAfterTheTakeoverOfAPausedNode` the space returns
within a lease period of the pause. Throughput beside a paused node on a nearly full volume was not
measured again.

## Two causes of orphans that were never reclaimed

- **Seed 20041719.** The queue counted an orphan when its transaction's attempt ended. An attempt also
  waits for the update of the directory's times, and this one ended after the orphan had been
  checkpointed, pinned and removed. The removal silently found nothing, and the late entry stayed. The
  queue now counts the orphan before the commit, and a removal without an entry fails a `CHECK`.
- **Seed 21206548.** A slot's sector refused the write that ended its quarantine, so that went to the
  backup, which observers did not read for a quarantined slot. Reading it at every heartbeat would cost
  each node one command per quarantined slot and second, so they read it every 16 heartbeats.

Eleven more seeds with this symptom failed before these changes and pass after them.

## Memory per rejoin

It is the journal cache, at 137 bytes per hash table slot, which `kJournalCacheSize` bounds. After
1,000 evictions of a node that was linked without mimalloc, heaptrack showed a peak heap of 5.5 MB and
no leak. The largest part was that cache, 2.2 MB; a second node was being evicted at the same time.
That second node, with mimalloc, grew in steps, as a hash table does (disk server in memory, `flash`
profile, one run):

| rejoins | 500 | 1,000 | 1,500 | 3,000 | 3,500 | 4,000 | 8,000 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `RssAnon` in KiB | 15,824 | 16,760 | 17,940 | 17,876 | 19,944 | 20,208 | 20,376 |

A first heaptrack run saw almost no allocation, because mimalloc replaces `operator new`.

## The split

`Membership` remains as the interface to five parts, because its users each need two or three of them.
`SessionManager` stays whole: joining, rejoining and leaving are the same recovery of the node's earlier
incarnations. The reclaimer's collector and sweeper stay in one class, because they share its three lists.
