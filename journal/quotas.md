# Quotas

## Problem

Any user could fill the volume and stop the ingest. A project's usage must survive crashes, be readable in 50 ms, and cost a publish no further
command. 64 nodes that cannot talk must stop within 1% of a limit.

## Counters

| option | verdict |
| --- | --- |
| One record per project, in each transaction | One more CAW per commit, and all nodes contend for it. |
| Counters in the catalog, and deltas in the journals | The least code. A node that works in more than five projects would rewrite the catalog for each call. |
| A record per slot and deltas in the journal, which a recovery moves | The first design. It needs a marker against a second move, and a query needs the slot table. |
| **A counter per slot that names the journal with its delta** | The slot's next owner adds the closed journal's delta in its first change. Recovery is unchanged, and a query reads only the journals of nodes that have used the project. |

A separate checkpoint transaction would have to wait for the transactions that use the delta. Instead, the transaction that does not fit writes the counter
itself. That one path also serves the first change after a join, a delta beyond 16 or 32 bits, and a sixth project.

## The counters at a recount's cut

| option | verdict |
| --- | --- |
| Read them between the seals and the end of the cut | The first design. Any node may end the cut first, so it can fail without limit, and it prolongs the stall. |
| A new set of counters per recount | A cancelled cut needs a third set. |
| **Each node saves its counter's value before its first later change** | One more CAW per node and recount. A counter without the mark has not changed since the cut. |

## Allowances

The design's floor of 1 MiB or 16 files per node allows an overshoot of 6% for 1 GB and 64 nodes, so there is none. Small limits are slow instead.
Allowances that grow with the distance from the limit were rejected: an idle node can spend a large one after its peers have reached the limit.

## Directory moves

Recounting both projects after each move is simplest, but a job that publishes directories into a project of a billion files would keep it counting for good.
The rename therefore counts the directory. Peers then still have its old ancestors in their caches. Expiring those after a second would mischarge the common
sequence of a move and a deletion, so a cut follows, and such a rename takes as long as a snapshot.

## Root's reserve

The nodes know the free space as of the last heartbeats and commits, so 1% of a small volume would be overrun by buffered writes. Hence the floor,
whose cap fell from 5% to 2% with [bug 2200](bug-2200-reserve-at-95-percent.md).

## Removed trees

The remover frees files without a transaction on their inodes, and a recount's snapshot does not contain them. Subtracting them as they are freed would
count them twice after a recount. So each `remove-tree` requests a recount instead, whose cost follows the project's size and not the tree's.

## Measurements

These come from a build without optimization on a loaded machine, so they are upper bounds: 8 mounts on the modest LUN, and a project of 320 tiles. Of each
time, `diskbound --version` alone takes 33 to 63 ms.

| command | three runs |
| --- | --- |
| `quota report` | 163, 65 and 61 ms |
| `snapshot create` | 220, 159 and 156 ms |

The report's target of 50 ms with 64 nodes, the speed of a recount and the cost of counting at the peak tile rate are unmeasured.
