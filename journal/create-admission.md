# More threads lowered the rate of publishes

**Problem.** With 64 threads per node instead of 16, 64 nodes published 60% of the tiles, at twice the CAWs each (bug 3340).

Unless stated, figures are single runs of `lab_load --tile-rate 0 --ingest-mb 0 --warmup 2 --duration 2`, in virtual time, with verified data.
The **small rig** is `--nodes 16 --caw-rate 5000 --initial-tiles 3200`. Cells are tiles/s (CAWs per tile).

## Cause

Samples of `/proc/TID/stack` on 64 mounts found 14% of the publishers at a directory's lock with 16 threads, and 39% with 64, while the backlog still grew.
In virtual time the median tile spends 5% there with 64 threads, and the p99 tile 91%. The busiest of 1,023 directories gets 13% of the tiles, and at the peak
its lock is held about 95% of the time: 29 tiles/s per node, at 33 ms each.

**The guess that deferred intents expire during that wait was wrong**: 0.5 a second did. The journal lists only 56, a file needs two or three, and 5,373 a second
were refused. That added 0.73 CAWs on inodes and 0.38 on leaves to each tile. The lock is first in, first out, so a rename, which frees two numbers, waited behind
creates that took more.

## Options

| option | verdict |
| --- | --- |
| A longer list in the journal | Not built. It changes the format, and moves the limit only to the next thread count. |
| One number for the entry and the second body | Not built, for the same reason. |
| CREATE waits for room | Not built. It holds the lock that the renames need to make room. |
| CREATE answers `ESTALE`, and the repetition waits | Not built. The kernel repeats a call once, which waits for peers need, and each path would be walked twice. |
| **The call's first request waits** | Built. The node already reads the call and its path there. |

## Result

64 nodes. With 256 threads, the run before the change was still in its first tiles.

| threads per node | before | after | p99 before; after (ms) |
| --- | --- | --- | --- |
| 16 | 13,826 (1.45) | 13,844 (1.44) | 304; 319 |
| 64 | 7,622 (2.62) | 14,622 (1.37) | 3,226; 1,547 |
| 256 | 1,380 (14.5) | 14,591 (1.37) | 3,988; 2,423 |

The p99 of the last two rows omits the tiles that were still waiting at the end. In a closed loop the mean is the threads divided by the rate, so no design can keep it low.
One node alone with 64 threads, whose LUN has CAWs to spare, rose from 918 (3.44) to 1,276 (2.01), with `--warmup 0.3 --duration 0.5`.

### On 64 mounts

ce68e21a against a9a60cc4, which also has other changes, alternated three times on an idle 32-core machine. Both ran the load of `peak` for 8 s, from the later
commit's load generator (`cluster up --node-binary`). The data verified, and `fsck` was clean.

| | tiles/s | from 2 to 8 s | CAWs per tile | p99 (s) |
| --- | --- | --- | --- | --- |
| before, 16 threads | 9,567; 9,966; 9,692 | 10,199; 10,402; 10,176 | 1.54–1.55 | 0.37–0.40 |
| before, 64 | 6,156; 6,274; 6,227 | 6,981; 7,099; 7,092 | 2.78–2.83 | 3.7–3.8 |
| after, 16 | 10,179; 9,966; 9,688 | 10,641; 10,439; 10,173 | 1.54–1.55 | 0.37–0.39 |
| after, 64 | 8,181; 8,371; 8,238 | 9,907; 10,204; 9,938 | 1.59 | 2.6 |

**The target of 90% is missed over the whole run**, with 80 to 85% instead of 63 to 64%. From the third second to the eighth it is 93 to 98%. Two periods stand in the way:

- The first 2 s have 5,600 to 5,900 tiles/s, against 8,200 to 8,800. The node then opens call counters for four times the threads; that share was not measured.
- After the eighth second, the waiting tiles finish at about 3,600 a second. In virtual time most of them wait for the busiest directories, which take one change at a time.

**256 threads on 64 mounts gave no result.** With 16,384 threads, the load generator aborted in all three runs with "failed to register TLS destructor: out of memory". [Bug 3420](bug-3420-thousands-of-threads-are-slow.md#the-load-generators-abort) has the cause and the fix.

## The limit per node

Each row has two permits per directory. Small rig; before, 16 threads gave 3,222 (1.55).

| admit while | 64 threads | 256 threads |
| --- | --- | --- |
| permits and transactions are fewer than 24, or the journal has two numbers per permit | 2,410 (2.08) | 1,514 (3.30) |
| they are fewer than 16; than 12 | 2,676 (1.87); 3,011 (1.66) | |
| the journal has two numbers per permit | 3,048 (1.64) | 2,960 (1.69) |
| **three** | 3,348 (1.49) | 3,354 (1.49) |
| four | 3,352 (1.49) | 3,340 (1.50) |

Counting transactions failed because a group commit ends them all at once, and the node then looks idle. Two numbers are too few, because an `fsync` takes
the second body's number before it commits the first.

At first only names with a predicted rename waited. Files with their final name then fell from 3,429 (1.46) to 1,597 (3.13) with 128 threads, through
conflicts, pool records and open lists, and random temporary names from 1,874 to 836. With a permit for every `O_CREAT`, they have 3,303 and 1,827.

**Staging directories.** Their renames wait for one lock per mount, and the minimum of four permits kept adding files to that queue: 317 (15.8) with 128 threads, against 1,249 with 16.
Suspending the minimum for 8 round trips after each such rename gave 579, since a rename without intents takes longer. Suspending it from the rename's start gave 800, and 1,069 (4.67) with
`--warmup 8`.

## The start of a job

On real mounts the CAWs per tile were then constant (2.33, 2.32 and 2.30 with 16, 64 and 256 threads; 4 nodes, 1,250 CAWs/s, 6 s, many of them for `mkdir`). But with 256 threads
the first 2 s published almost nothing. Samples of the stacks, on an overloaded machine, showed three waits:

| wait | share of the samples | change |
| --- | --- | --- |
| `mkdir` at its parent's lock. An `open` that failed with `ENOENT` returned its permit, so all threads failed, and all made the same directories. | 42%; 3% afterwards | The thread keeps the permit. Of 96 threads, 27 to 39 then find the common ancestors missing, instead of all. That count depends on the scheduler, so no test asserts it. |
| The load generator's `mmap` lock, which its threads' first allocations and the nodes' reads of paths contend for | 40% with 4,096 threads | They allocate before the timed phase. Separate hosts share no such lock. |
| The growth of the load generator's descriptor table | 4% | It and the node enlarge the table at their start. The node's share was not measured. |

The first and last changes together took a run of 4 s with 256 threads from 113 and 133 tiles/s to 182 and 208, alternated.

## Tried: a shorter hold of the busiest directories' locks

A change holds the lock for 12 to 17 ms at the peak, mostly while its commit waits for others. The commit "Experiment with immediate commits in a directory that has a queue" skips
that wait after `HOT` changes in a row that each began within two round trips of the previous one's end. Small rig, 16 threads:

| `HOT` | peak | its p50; p99 (ms) | p50; p99 at 2,800 tiles/s |
| --- | --- | --- | --- |
| off | 3,228 (1.54) | 57; 331 | 41; 82 |
| 8 | 3,138 (1.59) | 74; 200 | 42; 77 |
| 3 | 3,028 (1.65) | 79; 182 | 44; 70 |

Not kept: it moves latency from the tail to the median, and costs 3 to 6% of the rate. The lookups under the lock are no target: at the p99 they take 0.5 ms each, since the path walk has prefetched them.

## What remains per tile

| load, 64 nodes | CAWs | of those | miscompares |
| --- | --- | --- | --- |
| peak | 1.45 | leaf 0.99, commits 0.31, directory times 0.07, pool 0.04, splits 0.03 | 0.03 |
| 3,000 tiles/s that are read and deleted, beside 3 GB/s (`--threads 6 --warmup 8`) | 5.58 | the unlink's leaf and inode 2.14, commits 1.86, the create's leaf 1.05, directory times 0.23, reclamation 0.22 | 0.06 |

So aborted attempts cost 1 to 2% of the CAWs, and nothing was changed for them. An unlink's second intent could go only with the inode's link count, which is a change of the format.
A rename reads its leaf twice, once per name. Sharing that read would save one of 19 commands, and was not built.

## Costs

One node on modest, 64 threads in one directory, two alternated runs on a busy machine. Times are in seconds.

| opens with `O_CREAT` | before | after |
| --- | --- | --- |
| 1,280 of existing files, which now run two at a time until their last lookup | 0.50, 0.65 | 0.58, 0.54 |
| 1,280 that the kernel refuses with `EACCES`, which the node learns only by polling | 0.41, 0.38 | 0.43, 0.66 |

Without call counters nothing changes.

**Tests.** `CreateAdmissionTest`, and `tests/regression/bug_3340_crowded_publishers.py`. In its first version, a file took 4.57 CAWs instead of 3.18 before the change.
