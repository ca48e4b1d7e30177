# Files that several nodes have open

## Problem

The kernel uses its cached size of a file without a request, so a node with a descriptor holds a size key, and a writer pushes each
size to it. That made every answer right, and shared files up to 100 times slower: bugs 1521 to 1523. [The design](../docs/internals/shared-files.md) has the rules.

Figures are from `bench/shared_files.py` on modest, with verified contents. The 32 cores had a load average of 100 to 600 from other work, and these are single runs.

| load | before | after | by which change |
| --- | --- | --- | --- |
| ingest in 128 KiB writes: alone; beside an idle descriptor; beside `tail -f` (MB/s) | 6 beside a descriptor (the tester's figure) | 952; 938; 883 | followers |
| a log, likewise (lines/s) | 49 beside `tail -f` (likewise) | 87,800; 77,500; 89,400 | followers, append locks |
| a line in a log that 64 nodes have open | 253 CAWs, 76 ms | 66 CAWs, 37 ms | watchers |
| a counter under `flock`, 8 nodes, open descriptors (per second) | 48 | 129 | 74 by the size counter, the rest by delegations |
| the same with an open per increment | 22 | 39 | size counter |
| a mosaic, 16 nodes, 64 KiB pieces (MB/s) | 85 | 319 | size counter |
| the same if each node computes 20 MB/s | 1.9 | 16 | 11.5 without size keys (the tester's control), the rest by the hold |

## Followers

| option | verdict |
| --- | --- |
| One push per large step, to a size that is too large | Rejected. It needs the same guards, adds state to the writer, and a dead follower blocks each step. |
| A constant suspended size | The prototype. `FIONREAD` gave -1 instead of 9,000. |
| A suspended size whose low 32 bits are the last known size, lowered after a truncation | Rejected. A shrink needs a pin, and an `fcntl` offset cannot show which of two sizes the kernel has used. |
| **The same, with a generation in the high bits** | Chosen. Each update is a raise, and the offset names its generation. |

No design without a push per write can keep `FIONREAD` exact. It is never too large, because a truncation recalls the follower key. It is negative only after
a `SEEK_SET` into unsynced appends that the node has not seen: see [bugs 1901 and 1902](bug-1901-follower-sizes.md).

| other user of the cached size | result |
| --- | --- |
| a loop device | By their source, older kernels take the capacity from it. Scanning `/sys/block` would race with the attachment, but the kernel sends STATFS first, so that ends the suspension. |
| overlayfs | `stat`, `cp` and a copy-up gave the right size, so it needs no guard. |
| libstdc++'s `in_avail` | It returns `FIONREAD`, and so may lag. A loop that polls it needs the node's update each second. |
| Java's `available` | It calls `fstat`, and is exact. |

The suspension alone left a log at 569 lines/s beside an `fstat` loop in the prototype, because each read waited for a release. Hence the append lock, and the hold of 100 round trips.
The prototype upgraded that lock for any write below the buffered size. That committed a rewrite of the writer's own uncommitted bytes, so the test is now against the committed size.

## The size counter

| option | verdict |
| --- | --- |
| Count the changes, and let each node remember the count that it has pushed | Rejected. A program that opens the file for each update loses that memory, and each node would recall once. |
| **The count's parity says whether a push may be due** | Chosen. One recall serves the whole cluster. |

A wrong guess: that the node which commits a size may make the count even after its push. Its own kernel adopts the size only after the reply, so a peer's write into the new
range could return first, as in bug 931. An existing test showed it. Only a recall that includes the node itself now counts.

## Watchers

| option | verdict |
| --- | --- |
| No size key for `O_WRONLY` with `O_APPEND` | 37,600 lines/s in the prototype, but the position after an append is then wrong. Rejected. |
| An idle appender holds its kernel's inode lock instead of the key | Rejected. Nothing tells the node that a writer is waiting for that lock. |
| The writer waits one poll interval, without acknowledgements | Rejected. A descheduled node would give a wrong position. |
| Omit only the recall before the commit | It would halve the cost, and lose the `ETIMEDOUT` beside a stalled peer. |
| **Holders poll the inode, and acknowledge in their key lists** | Chosen. No request, and one write per holder. |

## Missed targets

**100 increments/s with an open for each.** In virtual time it is 52, or 19 round trips, all of them inside the lock. By reading, the advisory lock takes about 5 with its handover,
the refresh and the read 2, the write lock and its read of the page keys 4, the commit 2, and the unlock 4. Taking the write lock in the advisory lock's transaction
would leave about 15. A program that keeps the file open gets a time slice, and 169/s in virtual time.

**25 MB/s from nodes that each compute 20 MB/s.** One node writes at a time, and the others' programs wait in `write`, so the limit is 20 MB/s less the handovers.
More needs byte-range write locks.

## Later figures

With key lists stored by plain writes, a line in a log that 24 nodes have open takes 4.2 CAWs and 30 ms. The locked counter of bug 1522 on 64 nodes
drained its backlog within 30 s of a stall, at 39 to 56 CAWs per update, and a dead waiter delayed the holder by 0.2 s.
