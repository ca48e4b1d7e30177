# Region maps, shared pool records and batched refills

## The problem

Writing and deleting 200 MB scenes cost 1,657 CAWs per GB, so 3 GB/s took half of the slow profile's CAW rate. Each
4 MiB group was initialized, allocated, entered into a pool record, checkpointed out of it and freed, and pools that
shrank between scenes repeated part of that.

All figures are single runs of `lab_load`: 64 nodes, virtual time, modest unless stated, verified data and a clean
`fsck`. Nodes take no CPU time there.

## What each step gained

`lab_load --threads 0 --scene-mb 200 --directories 1 --initial-tiles 0 --warmup 20`, on an empty 2 TB volume (the first
row had a warmup of 12 s). CAWs per second at 3 GB/s:

| step | group | pool | region | journal | all, per GB |
| --- | --- | --- | --- | --- | --- |
| before | 2,510 | 1,698 | 50 | 398 | 1,657 |
| region maps, shared pool records, batched refills | 123 | 76 | 76 | 153 | 248 |
| one release per scene instead of per 32 groups, and deferred intents | 104 | 75 | 59 | 136 | 209 |
| extent tree nodes outside the scene's groups | 74 | 74 | 34 | 135 | 190 |

The three changes of the second row were not run apart. The group column is the maps' gain, the pool column the shared
records', and the journal column the batches'. Heartbeats and backups are 26 of the remaining 190.

The lab's load (`--read-tiles --old-tiles unlink --scratch-rate 50 --cached-paths`), before and after that second row:

| volume | MB/s | tile p99, ms | CAW utilization |
| --- | --- | --- | --- |
| modest, 400 GB aged to 94.5% | 2,700 to 2,997 | 44 to 29 | 85% to 55% |
| slow, 2 TB | 932 to 1,035 | 938 to 252 | 100% to 100% |

Slow also needed [deferred reclamation](deferred-reclamation.md).

## Decisions

- **A region owns its free groups** (G1 to G4 of `spec/free_groups.pml`). An empty group returns to the map only in a
  transaction that writes the region anyway; small files use the others.
- **A group gets no record until it is split** (G5, G6). Initialization alone would cost 238 CAWs per GB of fresh
  space, and a 400 TB volume stays fresh for a long time. Treating every invalid sector as a full bitmap would need no
  second map, but would hide damage. Initializing by plain writes is unsafe, because they can land late.
- **A pool record lists runs beside its mask.** The plan was a record of whole groups. Runs also cover a partly
  consumed group, so a checkpoint writes one record instead of three. The pool still has no more groups than records,
  since any group can become fragmented. The cost: one damaged record withholds up to 256 MiB until a repair.
- Both extensions are trailing fields, so records of format 1 are valid and `upgrade` has nothing to convert. An
  upgraded volume's groups enter the maps as large files are deleted.
- **A refill takes what the node has used in about eight seconds**, up to 48 groups. A prototype's fixed 16 groups
  needed a rule for who writes large files, and did nothing for tiles.
- **Each large file fills its own group.** The prototype found abandoned groups by a 300 ms timeout; a group without
  uncommitted blocks needs no clock. A wrong guess: tree nodes inherited the file's group, and each commit left a hole.
- A prototype that freed groups into the deleting node's pool carried 3,001 MB/s on slow, but 2,128 with eight ingest
  nodes. Stricter separation of tiles from scenes gained nothing there.

## Nearly full volumes

With the other changes of this release, on 400 GB, empty against aged to 94.5%:

| load | empty | aged | ratio |
| --- | --- | --- | --- |
| scenes, 4,000 MB/s offered | 3,406 MB/s | 3,335 | 0.98 |
| tiles, closed loop of 16 threads | 12,875/s | 12,898 | 1.00 |

Only 8% of that volume is aged. Aging all of it is harsher: `--nodes 4 --volume-gb 20 --fill P --aged P --turnovers N`
replaces random files, with 32 MB scenes and 5% of the bytes in tiles. The load afterwards is `--tile-rate 35
--ingest-mb 190 --scene-mb 16`, the lab's rate per node.

| full | turnovers | free space in whole groups | MB/s | tile p99, ms | CAWs/s |
| --- | --- | --- | --- | --- | --- |
| 95% | 1 | 39% | 189 | 12.8 | 517 |
| 95% | 6 | 9% | 190 | 13.8 | 794 |
| 95% | 12 | 8% | 190 | 14.1 | 919 |
| 85% | 6 | 37% | 190 | 13.1 | 478 |

So at 95% **whole groups do become scarce**, and the load then costs more CAWs. The likely cause is that every scene
shares its first and last group with a neighbour, and that refills leave groups under half free until nothing better
remains. Larger scenes have fewer such groups per byte. Not measured: 400 TB.

Through eight mounts on 6 GB, `bench churn --percent 95 --turnovers 3 --scene-size 16M --scene-percent 95` passed, and
`fsck --verify-data` was clean. The machine was too busy for its rates to mean anything.

## Long aging

That aging had no rate limit, so deleted files occupied the free space and writers used every last fragment. These runs add
`--aging-mb 20 --region-groups 128 --directories 63`. The lab's mix is `--aging-scene-mb 65 --aging-tiles 12`. On an empty volume
the load takes 342 CAWs/s.

| mix | full | turnovers | free space in whole groups | CAWs/s |
| --- | --- | --- | --- | --- |
| the lab's | 95% | 1; 12; 24; 36 | 40%; 15%; 15%; 18% | 516; 555; 558; 560 |
| the lab's | 90% | 36 | 27% | 461 |
| 32 MB scenes, 5% tiles | 95% | 12 | 0% | 960 |
| the same without those three options | 95% | 12; 24; 48 | 5%; 0%; 0% | 967; 1,334; 1,366 |

**The lab's mix reaches a plateau. With smaller scenes and more tiles, whole groups run out.** Every run carried its load, but that is
a sixteenth of the lab's: extrapolated, the plateau takes 90% of slow's CAW rate, and the last row exceeds modest's. By calculation, half
a group per scene is free and waits for its neighbour's deletion. That is 3.2% of the volume with 65 MB scenes, and 6.5% with 32 MB.

A wrong guess was that tiles pin the gaps between scenes. Giving small files only empty groups and those with at least four free
runs, down to an eighth free, gave 560 CAWs/s again for the lab's mix after 36 turnovers, and 847 instead of 960 in the third row.
It was not kept. Not built: buffering a whole group before its blocks are chosen, so that a file's tail goes into an existing gap.

## Reusing gaps on a nearly full volume

The requirements give 3 GB/s of scenes and 556 tiles/s, but no sizes. With tiles of 32 KiB, tiles are 0.6% of the bytes, as in
the lab's mix; its 65 MB is this project's assumption. 5% would need tiles of 280 KB, or tiles that are kept nine times as long as
scenes. Both are plausible. 400 TB turns over in 37 hours, and its pools are a negligible part of the free space, against up to a
quarter here.

A temporary histogram of the bitmaps showed the cause. With 32 MB scenes and 5% tiles on 60 GB, the tiles and their inodes need about
830 groups, but 2,294 groups had four or more short free runs, and held 65% of the free space. Three rules mixed the two kinds:

- Small files got any group that was half free. That is usually a deleted scene's gap, while groups of tiles waited until they were half empty.
- A burst of tiles used up the pool's fragments and split a whole group, and scenes took the fragments whenever the pool ran low.
- Scenes took gaps only when no whole group was left, and then took groups of tiles too.

With under an eighth of the volume free, each refill now scans two regions. Groups with 400 free blocks in long runs go to large
files, like whole groups. Groups with 100 free blocks in eight or more runs go to small files. Smaller gaps wait for their neighbour's
deletion. The steps, cumulative, with 32 MB scenes after 8 turnovers of 20 GB, and with log-normal scenes of 45 MB and 30 tiles each after 6 of 40 GB:

| step | 32 MB: whole groups, CAWs/s | 45 MB |
| --- | --- | --- |
| before | 3%, 881 | 9%, 569 |
| the two classes, from 512 and from 128 free blocks | 7%, 894 | |
| a higher low watermark, which protects the fragments | 1%, 825 | |
| the same rules while the maps are empty | 4%, 782 | |
| the final thresholds | 4%, 772 | 36%, 435 |
| at least one group's worth of fragments in the pool, from up to 16 groups; a watermark that follows them | 4%, 776 | 26%, 462 |
| two groups' worth | 9%, 838 | 38%, 444 |

Gaps from 384 or 256 blocks with the first run thresholds gave 850 and 802, and four regions with small-file groups from 64 blocks 868. All
are single runs, so differences of 10% mean little.

The result at 95%, with the options of the previous section. Whole groups are counted after the load, which retains 256 MB more.

| mix | GB | turnovers | free space in whole groups | CAWs/s |
| --- | --- | --- | --- | --- |
| the lab's | 20 | 36 | 13% to 57% | 564 to 484 |
| not tuned to: `--aging-scene-mb 120 --aging-tiles 90 --varied-aging-scenes --seed 11` | 40 | 12 | 10% to 52% | 553 to 436 |
| 32 MB scenes, 5% tiles | 60 | 6 | 1% to 12% | 753 to 523 |
| the same | 20 | 24 | 0% to 9% | 994 to 818 |

**With 32 MB scenes at 95%, whole groups remain scarce.** A file's size is unknown when its last group is chosen, so its tail splits one. The
smaller part, a quarter of a group on average, must stay free for a file's lifetime before the group is whole again. That is 3.3% of the
volume, and inodes and rounding leave only 4% free. Going lower needs the buffering named above, or relocation.

The cost where whole groups are plentiful: the lab's load on slow with 64 nodes, for 10 s, on mostly unaged volumes of the old policy.
2 TB went from 6,653 to 6,843 CAWs/s, at 3.0 GB/s and a p99 of 73 and 72 ms. 400 GB stayed at 7,940, with 2,966 and 2,980 MB/s and 77 and 78 ms.
Not measured: mounts, 400 TB, and a volume aged wholly by 64 nodes.
