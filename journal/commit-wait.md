# When a commit waits for others

Figures are single runs of `lab_load`: 64 nodes in virtual time on modest, unless stated. Peaks have 16 threads per node.

## Problem

With deferred intents a tile is one intent and three commits, so the sharing of journal CAWs sets the rate. But a wait
that no other commit joins is pure latency, and on slow a tile has only about 15 round trips for its 100 ms.

## The rules, each removed in turn

| tiles/s | z/x/y | flat | staging | 4 nodes, 0.2 ms, no CAW limit |
| --- | --- | --- | --- | --- |
| all four | 13,199 | 6,106 | 4,830 | 10,315 |
| without the wait of 4 × the CAW queueing delay | 8,777 | | | 10,835 |
| without the wait for the next change of a busy directory | 13,440 | 5,417 | 4,773 | 10,347 |
| also without the wait of a node with three transactions | 13,267 | 5,417 | 4,779 | 10,295 |
| also without the wait for a preparing urgent transaction | 13,231 | 5,289 | 4,710 | 10,264 |

The last two rules are deleted. The rule for renames between directories came later (deferred-intents.md).
`CreateLockPolicy` stays: through four mounts an empty file takes 2.1 CAWs with it and 3.1 without.

## Steps and wrong guesses

| step | result |
| --- | --- |
| A plain windowed minimum as the base latency | Rejected by reasoning: at peak the queue never empties, so the wait would decay. A window ends only after the node has been idle. A node that is never idle keeps its old base if the LUN becomes slower. |
| Wait while any metadata command is in flight | A slow node with one writer fell from 27 to 21 steps in `StarvationTest`: it waited for its own background work. Only the commands of calls count now. |
| Ignore a quarter of the base latency; end every wait when no call has a command in flight | 10,338 → 10,806 without a CAW limit, but 13,344 → 12,669 at peak. A factor of 5 restores 13,481. |
| Tighten the series of overlapping urgent transactions that marks a busy directory | Flat fell to 5,083: transactions overlap only once they wait. |
| Count all urgent transactions, 8 with gaps under 8 round trips, on a node with several threads | Flat 5,926. With the row above, the lab's p99 on slow before reclamation starts fell from 127 to 103 ms; it is 98 ms without any wait. |

## The roofline of 6,000 tiles/s beside 3 GB/s

`lab_load --tile-rate 6000 --threads 16 --warmup 3 --duration 4` gives 6,006 and 5,998 tiles/s (seeds 1 and 7), 3,010 and
3,017 MB/s, and a p99 of 45 ms. CAWs are at 84%, and **the link at 98%**: 3,000 MB/s of scenes, 196 of tiles, 48 of scene
verification, and about 170 of padding and metadata (11 reads and 2.8 CAWs per tile). A tile thus costs about 60 KB of
link, and the limit is about 7,400 tiles/s. Without ingest, 10,000 tiles/s have a p99 of 80 ms, and the peak is 13,557.

## The lab's load

On modest its p99 is 26 ms in the first 13 s. On slow it is carried, but **the target of 100 ms is missed**: the p99 is 177 ms
once reclamation has reached its steady rate (`--warmup 42`), with CAWs at 72%. A release of orphans sends up to 70 CAWs at
once. Limiting `ReleaseBatchPolicy` to 6 groups gave 144 ms, and cost 4% of the rate of publish-and-unlink pairs (324 against
338/s; 8 nodes, 2,500 CAWs/s, `--warmup 45`). It was not kept, because `rm -rf` was not measured with it.

## The simplification is withdrawn

Deleting two rules and ending every wait on an idle node broke two properties that `RoundTripTest` asserts: a directory change took 2.75 round
trips behind a flush, and four threads in one directory made 400 commits for 200 files, against a limit of 250. A quick attempt to add both to
the new policy fixed only the first. So the policy is again the row "all four" above, but keeps the factor of 5 and ignores a quarter of the base latency. The rest of the last three steps of the second
table, and the virtual-time figures after it, belong to the withdrawn policy, which is commit d3a35f2.

Through 64 mounts, `PREALLOCATE=34G PARTS=ingest bench/publish-limits` then gave 5,661, 5,888 and 5,888 tiles/s beside 2.68 to 2.89 GB/s, with a p99
of 1,424, 1,735 and 305 ms and 6 to 7% steal time. The withdrawn policy had 174 to 180 ms on a quieter host, so it was taken to be better for this
load. That was wrong. On one quiet host the four rules gave 185 ms and the withdrawn policy 191; at 10,000 tiles/s, 269 and 275. The steal time had made the difference.

## The policy now

It is the withdrawn one plus the two properties: the wait of a node with three transactions is deleted, and a batch without an urgent transaction waits
for one that is preparing or queued. `--latency-ms 1.4` stands for the mounts' overhead here, and renames take one round trip.

| factor | peak, tiles/s | p99 at 10,000/s (ms) | p99 at 6,000/s beside 3 GB/s; CAWs busy |
| --- | --- | --- | --- |
| 5 | 12,694 | 67 | 51; 84% |
| 5, and no wait for the third change in a row of one directory | 13,007 | 65 | |
| 12 | 14,111 | 51 | |
| 12, with at most 10 round trips instead of 6 | 14,122 | 51 | 52; 80% |
| 12, without the rule for three transactions | 14,056 | 51 | 53; 77% |
| 24 | 14,176 | 51 | 64; 71% |
| **5 per command of another call, at most 12** | 14,102 | 53 | |

The rate fixes how long commits must wait, so a higher factor reaches that wait at a shorter queue, which every command pays. The factor for serial
renames stays: staging has 5,852 tiles/s with 16 and 5,527 with 10. On slow at the lab's rate, chance overlaps looked like a queue in the kernel. A gap
of 8 round trips between urgent transactions now ends a series, which lowered the p99 from 86 to 77 ms (`--warmup 3 --duration 5`) and left flat at 6,121.

## Where the slow tiles' time goes through mounts

Timers around each system call of the load generator, on 64 mounts; single runs without steal time, on d82b568. Cells are the p99 in ms of the tiles that were due then.

| | 0-0.25 s | 0.25-0.5 | 0.5-1 | 1-2 | 4-7 | 10-15 | 30 s on | whole run |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5,996/s beside 2.99 GB/s, 60 s | 312 | 176 | 105 | 87 | 75 | 68 | 58-61 | **74** |
| 9,991/s, 40 s | 402 | 380 | 295 | 87 | 55 | 52 | 50 | 183 |

So the p99 of a run of 10 s is that of its cold start, without directories, keys or split leaves, and `bench/publish-limits` now runs these rows for 60 s.
That is a change of the measurement: over 10 s, the first row had 185 ms before the rename in one round trip and 187 after. In the second half of the first row,
a tile spends 11.7 ms in `open`, 9.9 in `fsync` and 10.6 in `rename`. The slowest 1% spend 23.5, 16.4 and 24.6, and 73% of them are outside the 31 busiest
directories, against 46% of all. A profile of ingest on 8 mounts showed context switches and copies, and no page faults.

A second run of the first row, on 65ebdc0, **missed** with 122 ms, and up to 126 after its first 10 s. It carried 5,993 tiles/s beside 2.98 GB/s, at 2.77 CAWs per tile
instead of 2.54. Its vCPUs waited 345 s for the host, against 12 s. These two runs cannot separate that from the changes between the commits.

**10,000 tiles/s misses 100 ms if the start counts.** On c67ee85 a run of 60 s had 235 ms, and 51 to 60 from its third second on. The start needs
2.35 CAWs per tile, more than the LUN has. `lab_load --cold-directories --initial-tiles 0 --warmup 0 --latency-ms 1.3` reproduces it:

| | tiles/s in the first 0.5 s |
| --- | --- |
| directory keys written once per 64 misses | 8,226 |
| sooner at a short queue; the same, weighted by the node's commands in flight | 7,518; 8,138 |
| also at a first create (c67ee85); the same, unless the device is congested (kept) | 5,604; 7,872 |
| 8,138, but splitting a small directory at its first collision; also by two levels at once | 8,912; 8,992 |
| about 8,240, but without a commit wait after a conflict | 8,238 |

The earlier split was not kept: it helps for one second, and costs small shared directories a block and slower listings for good.

**One thread per node misses 4,700 tiles/s** over 50 s, with 4,428, and reaches 4.7k after 30 s, once it has its keys. It cannot share commits, so its 4.19 CAWs per
tile allow 4,773. With one node dead and one paused beside ingest, the survivors published 5,813 of their 5,813 tiles/s, with a maximum of 176 ms.
