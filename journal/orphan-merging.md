# Merging all nodes' small orphans

## The problem

A group holds about 113 tiles of one age, and 64 nodes delete them at random. Even with a [delay of up to a minute](deferred-reclamation.md), a node
frees fewer than two tiles per group, so each tile cost 0.9 to 1.1 CAWs there. [Without tombstones](release-without-tombstone.md), that was most of reclamation.

## The options

| option | verdict |
| --- | --- |
| Longer delays | Not built. Ten tiles per group and node would take minutes, and that much space and queue capacity. |
| Each node frees the groups of one hash range | Not built. Handing an orphan to another node costs a CAW per pair of nodes and batch. |
| One node frees all queues' orphans directly | Not built. One transaction would hold hundreds of queue records and groups, and any conflict would undo it. |
| One node moves them into a garbage inode, sorted by block | **Chosen.** The move touches only queue records, which nobody else changes by then. The existing release does the rest in small steps. |

## Measurements

Single runs of `lab_load --one-read-walks --threads 16 --read-tiles --old-tiles unlink --accounting`: 64 nodes in virtual time, modest profile. "Aged" is
400 GB at 95%. Both columns lack tombstones, and have no other change to publishing.

| | before | with merging |
| --- | --- | --- |
| 556 tiles/s, aged, no ingest: CAWs per tile | 11.73 | 10.71 |
| of those, on groups | 0.88 | 0.08 |
| reads per tile | 31.6 | 28.8 |
| saturation, empty 2 TB: whole lives/s | 2,679 and 2,698 | 3,181 and 3,194 |
| CAWs per deleted file there: unlink, groups and queues, without the commit | 3.5 | 2.4 |
| 1,400 tiles/s beside 3 GB/s, aged: p99 in two intervals | 47 and 64 ms | 41 and 41 ms |
| ingest there | 2,919 and 2,956 MB/s | 3,000 and 3,001 MB/s |

Deletion keeps up with 3,000 tiles/s on the aged volume: for 200 s, the number of inodes stayed between 73,600 and 89,500.

About two of the saved reads come from a separate change: an orphan's size is only a hint, so it is taken from the inode that the unlink has cached.
The scan of 64 queues reads 16 MB per turn, under 0.1% of the link.

## What differs from the prototype

| prototype | now |
| --- | --- |
| It merged while a slot was in recovery, whose journal can be open. | Such a turn ends. |
| Turns went by rank, and every node scanned in its turn. | A hash selects among the nodes with orphans, and only one that holds small orphans scans. An idle cluster, or one that deletes only scenes, reads nothing. |
| Owners kept every small orphan for 40 s, and then freed a trickle each second. | Directories and other unmergeable orphans keep their random delay and their batches. The wait for a merge is shorter among few nodes. |
| Between an owner's heartbeat and the merger's, no slot needed to show a pending free, so a writer could get a false `ENOSPC`. This was found by reading. | A merging node counts as having an orphan. |
| Files with extended attributes were not merged. | They are. |

## What failed

One queue record that refuses writes failed its whole transaction in every turn. Splitting the batch in halves did not help: a rollback writes new images,
so after any abort no record of the batch has the image from before the grace period. The merger now repeats its turn without the refused sector. For the
same reason a conflict costs a batch its turn.

## Checks

`spec/orphan_merge.pml` passes, and its two mutants fail. `OrphanMergerTest` has a scenario for each rule, under the simulator's `OrphanChecker`. Seeds 1 to 600
passed with 284 merges. `DeferredOrphansTest` now shows the random delay with directories, since files no longer wait for it.

## Cost

Small files that many nodes delete return their space after about 20 s instead of up to a minute. A damaged group record now also holds back the later
blocks of a garbage inode, which has up to 7,488 files.

## An unlink without a CAW on the inode

A later prototype let `unlink` change only the entry. The inode named that entry, so `fstat` read it to learn the link count, and every change of the file locked it.
That carried 34% more tiles under overload, and gained nothing below it. But every use of a file then depended on a sector of its directory: a bad one failed opens
of intact files, and files that a repair had moved looked deleted. It was rejected, and its code was not kept.
