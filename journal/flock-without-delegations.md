# A counter under `flock` without delegations

## Problem

Since [bug 2431](bug-2431-delegation-delays-other-ranges.md), a delegation needs a read lease. A counter on 8 nodes fell from 198 to 66 updates a second.
A trace in virtual time showed 8.3 round trips per update within a time slice, and about 40 per handover.

## Options

| option | verdict |
| --- | --- |
| The head of the queue keeps exactly the released lock, and peers recall it. | Not built. Beside a dead or paused head, a non-blocking request could not tell a held lock from a released one. It would wait for the takeover, where it now gets its answer at once. |
| The same, with a key that says whether the lock is held. | Not built. It answers at once, but by count takes four round trips per update, only one less than the chosen design. |
| A flag in the inode voids the list, so that a lock and an unlock are one CAW each. | Not built. A node of 0.4.0 would refuse a lock that has been released. |
| **Remove the reads around the two commits.** | Chosen. The lock list stays exact at every instant. |

| change | round trips saved, from the traces |
| --- | --- |
| A lock uses the cached inode if this node has written it last, and the request has not waited in a queue. | 1 per update |
| An unlock uses the [cached group record](cheap-size-pushes.md). | 1 per update |
| A grant does not refresh the size if the node has held the write lock since its previous grant. | 1 per update |
| The head releases the file's write lock before it leaves the queue. Its successor had to request it, and waited for a poll. | about 15 per handover |

## Results

| updates a second | before | after |
| --- | --- | --- |
| open descriptors, virtual time | 73.8 | 142 |
| an open per update, virtual time | 48.6 | 48.6 |
| `counter` on modest | 69; 65; 67 | 115; 117; 120 |
| its CAWs per update | 8.3; 8.4; 8.4 | 6.6; 6.4; 6.4 |
| `counter_with_open` | 38; 36; 36 | 39; 38; 39 |

The last three rows are from the alternated runs in [cheap-size-pushes.md](cheap-size-pushes.md). `CounterThroughOpenDescriptors` requires 120 again.

## What stands in the way

**The 198 of release 0.4.0 are not reached.** An update is now two commits of two round trips, and one read of the journal, which shows the read that the write lock is still valid.
That allows 200 a second before any handover, which still takes about 25 round trips per slice of 96. `read_leases=on` keeps the delegations.

**An open per update gains nothing.** Each update has a new handle, so it gets no time slice, and all of its 20 round trips lie inside the lock.
By count, a slice that spans handles would leave 14. It was not built: the head would have to wait about 5 round trips for a next open, which every program that locks once would pay.
