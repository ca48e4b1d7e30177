# What a quota and hourly snapshots cost the target load

## Problem

A quota and hourly snapshots should cost 3,000 tiles/s beside 3 GB/s under 5%. Only the lab's rate had been measured. These are single runs of `lab_load` in virtual time, with
`--tile-rate 3000 --threads 6 --read-tiles --old-tiles unlink --scratch-rate 50`, and the new `--quota-gb`.

## A quota, and the time after a snapshot

| 64 nodes | commands/s | CAWs per tile | tile: p50; p99 (ms) |
| --- | --- | --- | --- |
| no project, 12 s | 144,000 | 5.53 | 40.5; 63 to 66 |
| a quota of 100 TB | 147,300 (+2.3%) | 5.54 | 40.7; 64 |
| no project, 96,000 initial tiles, 28 s | 135,200 | 5.55 | 39.6; 58 to 64 |
| a quota of 1 TB, and a snapshot that holds every deleted tile: the first 4 s | 148,000 | 5.37 | 49.0; 109 |
| the next 24 s | 142,800 (+5.6%) | 5.53 | 41.5; 61 to 71 |

The last row overstates the cost: without a snapshot, orphans wait for up to a minute before a node reads them, so the short run omits some of those reads.

Each node reads a project's usage every 10 s, with three reads per node. That is 0.9% of the commands with 64 nodes. It grows with the square of the node count, and would be
about 20,000 reads/s with 256. Reusing the cached counter would save a third of it, and was not built.

`perf` attributes 1.6% more of `lab_load`'s samples to the functions of quotas, projects and snapshots. Its CPU time rose by 5 and 9% with a quota in two pairs of runs, and by 10 to 16% with
snapshots too, on a machine with half of its time stolen. That omits the kernel, which has most of a mount's CPU time.

## The worst gap: a snapshot's expiry

Those runs never deleted a snapshot. A longer one did, with 16 nodes at the same rate per node, 5,000 CAWs/s and no ingest, and its p99 rose from 45 ms to 1.5 s.

I blamed the release of the orphans, and limited how many a node takes into its queue. That was wrong: the stall came before any release. `EmptyRetentionList` took the mutex of the orphan queue
again as soon as it had released it, and a call that finds the allocation log full checkpoints only while that mutex is free. So a node's unlinks waited until its queue was half full,
and held their directories' locks meanwhile. An hour of this load retains 10 million tiles, so that would have recurred many times per expiry.

| the 10 s after the deletion of a snapshot with 30,000 tiles | tile: p50; p99 (ms) | inodes after 10; 30 s |
| --- | --- | --- |
| before | 64; 1,314 | 48,681; 60,286 |
| a pause of 3 times each append's duration | 37; 153 | 56,988; 60,311 |
| the same, and a sixth of the queue instead of half | 35; 106 | 55,569; 60,299 |
| **a pause of 8 times its duration** | 34; 97 | 56,648; 60,289 |

The p99 is 38 ms before the deletion. With 40,000 tiles and no pause, a sixth of the queue gave 1,426 ms instead of 1,829. A twentieth gave 109 ms, but freed tiles only about as fast as the load deleted them.
There is no pause while space is short. `CopyOnWriteTest.UnlinksProceedWhileADeletedSnapshotIsEmptied` shows the stall: an unlink took 44 times as long as the fastest, and now takes 6 times.

## What remains

With a snapshot every 40 s and three kept, the 16 nodes sent 3.6% more commands until the first expiry, and 26% more once snapshots expired, at 1.4% more CAWs. That was before the pause.
Most are reads of inodes: a tile that a snapshot has retained takes about 7, against 1. So **a load whose deleted tiles all outlive a snapshot misses the 5%**, by about 12% of the target
load's 48 commands per tile. I did not trace those reads. A node reads an orphan for a hint and again for its release, both when it retains it and when it frees it, and a release that is full drops the inodes that it has read.
Tiles that live for seconds, as in the benchmark, are not retained. Nothing here was measured through mounts.
