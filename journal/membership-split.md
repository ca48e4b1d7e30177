# The parts of membership, and orphans that never came back

## Whether a grace period waits for an unresponsive node

Under space pressure a grace period skips a node that has missed three heartbeats. A node that opens a
file, pauses for 3 s before its next heartbeat and is never taken over gets `ESTALE` if a peer has
unlinked that file.

| option | result |
| --- | --- |
| Wait until the takeover | Built as commit b6df807, and reverted: see below. |
| Skip only for files that the node cannot have opened | Unknowable, because an open writes nothing to the LUN. Files created after the node's last heartbeats would qualify if opens required a recent heartbeat, but that needs a clock and a creation time. |
| **Skip the node, and honour the open files of its last heartbeat** | Kept. The loss is an error on a deleted file, the same as after a pause of 16 s. |

Waiting passed every test, and we first chose it. But no deleted file is freed for 16 s, and a nearly
full volume under ingest fills in less. `bench/lab-day` at a quarter of its size (`NODES=16 LUN_SIZE=100G
INGEST_RATE=750M DURATION=45`, one killed node, 32 cores, three alternating runs):

| | skipping (3cc2a31) | waiting (1929474) |
| --- | --- | --- |
| runs in which healthy nodes got `EAGAIN` | 0 | 2, with 62 and 86 failed calls |
| their longest publish | 77 to 105 ms | 10.5 s in the remaining run |

A node that deletes more than 1,250 files a second would also fill its orphan queue within those 16 s,
on any volume.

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
