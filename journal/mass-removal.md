# What a mass removal costs

## Problem

`bench walk` needed 8 to 11 CAWs per removed file (tree-walks.md), against 3.35 in the hot directory,
and nobody had traced the rest. Sixteen walkers on one node were half as fast as on sixteen nodes.

## The trace

`scale_experiment tree_removal 1` writes 100,000 tiles of 32 KiB into 1,024 directories of Zipf-distributed
sizes, removes them with 16 walkers, and counts in virtual time until the last inode is reclaimed. Its LUN
is the modest one. "Fast" is a copy with `kLatency` at 0.3 ms and `kCawRate` at 200,000. All figures are
from one seed. Per file:

| LUN | nodes | version | seconds | CAWs | journal | leaf | inode | tombstone | orphan queue | group |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fast | 16 | before | 10.9 | 8.70 | 1.23 | 1.14 | 1.44 | 2.39 | 0.52 | 1.94 |
| fast | 16 | after | 10.2 | 7.10 | 1.28 | 1.13 | 1.07 | 1.99 | 0.34 | 1.27 |
| fast | 1 | before | 22.7 | 6.14 | 0.47 | 1.12 | 1.05 | 1.90 | 0.33 | 1.24 |
| fast | 1 | after | 15.0 | 5.95 | 0.31 | 1.12 | 1.04 | 1.90 | 0.34 | 1.21 |
| modest | 16 | before | 49.1 | 7.26 | 1.14 | 1.15 | 1.12 | 2.08 | 0.37 | 1.37 |
| modest | 16 | after | 47.3 | 7.01 | 1.17 | 1.14 | 1.06 | 2.01 | 0.34 | 1.26 |
| modest | 1 | before | 86.7 | 6.19 | 0.46 | 1.12 | 1.06 | 1.92 | 0.33 | 1.26 |
| modest | 1 | after | 61.3 | 6.00 | 0.31 | 1.13 | 1.05 | 1.91 | 0.34 | 1.23 |

In the "after" rows every fold was urgent. The final code limits that to a nearly full ledger; the fast
run on one node was repeated with it, and gave the same figures.

| part | CAWs per file | why it stays |
| --- | --- | --- |
| unlink: leaf, inode, commit | 3 | One walker per node has no other transaction to share its commit with. |
| the inode's tombstone | 1 | It defeats stale pointers. |
| groups | about 1.1 | The files of a directory were written at different times, so few share a group. |
| merges of the trie | about 1.2 | There is a bucket block per nine files. Each takes 8 tombstones, its parent, a group and a commit. |
| folds, and the releases' queue records and commits | about 0.5 | A release holds about five files. |
| conflicts between releases | 1.9 before, 0.3 after | One stale group rolls back about 11 intents. |

The last row is derived from the CAWs of type inode beyond the unlink's, which are rollbacks. A cost near
3.35 is therefore out of reach for a tree. So is the ceiling's time: one walker removes the largest
directory, and waits three round trips per file.

## Conflicts

Fast LUN, 16 nodes.

| change | CAWs per file | kept |
| --- | --- | --- |
| none: a sweep has a worker per 256 orphans, at most 8 | 8.70 | |
| at most 2 workers; only 1 | 7.83; 7.07 | no: a node with many walkers needs more |
| **a worker per 2,048 orphans** | 7.07 | yes |
| `kMaxBatchGroupCount` of 2 instead of 4 | 7.80 | no |
| read all groups again if one was pending; if the reads took over 1.5 round trips | 8.40; 7.96 | no |
| start each queue record at a random orphan | 8.64 | no |
| a worker per 2,048 and the random start: alone; with the second kind of reread; with batches of 8 | 7.08; 6.99; 7.40 | no |

Wrong guesses: that the snapshots aged while a release waited for one pending group, and that workers
collided because each began with its lowest block. Both explain little. Sorting the whole queue by block,
so that more files share a group, was not built: a million files spread over more groups than a sweep has
orphans.

## One node

tree-walks.md guessed that the size of the orphan queue was the limit. It was not, since the time scaled
with the LUN's latency. The limit is the ledger, which holds 22 orphans. Unlinks that found it full backed
off exponentially, and group commit held the fold for four round trips, expecting those same unlinks to
join it. Fast LUN, with a worker per 2,048 orphans:

| change | seconds |
| --- | --- |
| none | 22.5 |
| the fold wakes the waiting unlinks | 19.8 |
| the fold takes its queue record from the cache | 19.3 |
| the fold is urgent | 20.4 |
| **all three** | 15.0 |
| all three, and a fold at 7 orphans instead of 14 | 14.3 |

The last was not kept, because it doubles the folds of a single walker.

## Real mounts

`diskbound bench walk --threads 16 --count 100000` on `cluster up --nodes 16 --profile flash --memory
--size 48G`, alternating, on 24 cores of a virtual machine that builds kept overloaded. The seconds are
therefore noise. The counts end with the last unlink, before the last reclamation.

| version | CAWs per file | miscompares | seconds |
| --- | --- | --- | --- |
| before | 8.41; 7.91; 7.64 | 2.7%; 2.4%; 2.2% | 34.9; 34.3; 33.3 |
| after | 6.52; 6.48; 6.54 | 0.8% each | 26.4; 31.5; 33.9 |

## The cost elsewhere

`scale_experiment full_volume 1` ran at 316 to 318 files/s before and after, without `ENOSPC`. The four
mixed periods of `aged_volume 1` took 13,734 to 14,610 CAWs/s before and 14,024 to 14,912 after. In the
last period of `lab` with the seeds 1 to 3, the tiles' p99 was 66.8, 67.1 and 67.4 ms before and 71.0, 67.1
and 69.9 ms after. Two of three are worse, and the cause was not traced.

## Pacing

The pause between releases (data-path.md) is unchanged up to 79 nodes, and `Reclaimer::GetPause` now states
its model: a budget of about 16 releases in flight in the cluster. Its cap at four times a release's duration
contradicted that model for more nodes, and is gone. It applies while a sweep has one worker, which is now up
to 2,047 orphans.

## A bug found by reading

A node read the queue of an unmounted peer again only after it had freed every orphan from the last read.
One file that stayed open thus kept whatever the slot's later owners deleted just before their unmounts.
An open orphan of such a queue is now dropped and collected again, at the cost of one read of the queue per
round. `DoesNotBlockTheLaterOrphansOfAnUnmountedNode` fails without that.
