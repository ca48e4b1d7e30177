# A reserve for nodes that join a full volume

## Problem

Nothing is overwritten, so a partial truncation and the removal of an extended attribute need a new
block before they free one. Each node kept 16 blocks of its window for that. A node that joined a full
volume got none, and returned `ENOSPC` to a user who was trying to free space (seed 6065856). The same
happened to a node whose directory splits had used its 16 blocks, and to all nodes while a quarantine
held the last free ones.

## Options

Only the last was built. The others were rejected by reasoning.

| option | verdict |
| --- | --- |
| Peers give up part of their 16 blocks under pressure | A peer could then fail to commit writes that it has accepted. |
| Each node keeps a second reserve, which it gives up under pressure | One node that filled the volume would supply 63 later ones, a heartbeat round for each transfer, and nothing if it had crashed. |
| Refills stop when the slot table shows fewer than 16 free blocks per slot | The counts are a heartbeat old. Two nodes that each see 1,000 blocks to spare take the reserve between them. |
| A counter of free blocks in one record | Exact, but a new record in a frozen format, which every refill and free would contend for. |
| A fixed range of blocks, sized by the slot count | Exact. With the default of 256 slots it is 16 MiB, more than the smallest volumes have, and it recovers only if those very blocks are freed. |
| **A refill leaves 16 blocks free in each of the first 64 groups** | Exact, because the transaction that takes the blocks checks it. It depends only on the group's index, so all nodes agree on it during a `grow`. It is 4 MiB, or 1/64 of a volume below 256 MiB, and any free in the group restores it. |

A request uses this reserve only where it would have failed with `ENOSPC`, and takes only the blocks
that it lacks, at most 16. Directory splits may use the node's reserve but not the volume's: `link` on a
full volume would otherwise use it up. `statfs` and `fallocate` do not count it as available.

## What is left

The reserve is finite. A change that takes a block from it usually frees one in another group, where
any write can take it. It runs out after 1,024 such blocks are in use at once, each taken by a node that
had no other block, with no deletion in those 64 groups meanwhile. Deleting a file needs no block and
works even then.

## Tests

`VolumeReserveTest` mounts a node on a full volume. It fails without the reserve, and if directory splits
may use it (`volume_reserve` and `volume_reserve_urgency` in the mutation check). Seed 6065856 passes,
which says little, since the change alters its run. Of the seeds 0 to 1,499, one request used the reserve.
