# Thin LUNs: preferred regions and trim

## The problem

[Bug 1529](bug-1529-churn-maps-thin-lun.md). Most arrays are always thin, so they kept all deleted data.

## Reuse

It was withdrawn once, because three tests in virtual time failed with it. It had only changed their random numbers
([bug 2101](bug-2101-seed-dependent-tests.md), [bug 1904](bug-1904-window-on-slow-lun.md)).

| option | verdict |
| --- | --- |
| Take the lowest regions with whole groups, as the tester proposed. | Finding them takes a scan of up to 95 MB, or a shared cursor that every free must lower. Not built. |
| Prefer regions that have been initialized. | A sample cannot tell whether any exists elsewhere, so each miss would map more. Not built. |
| Unmap each freed group at once. | Arrays are slow at UNMAP, and each unanswered one withholds blocks. Not built. |
| Prefer the first regions, 8/7 of the occupied space. | Chosen. The usage counters are in every heartbeat, so it needs no record and no command. |

An eighth of the preferred regions is free, which is where [partly free groups still become whole by themselves](region-maps.md).
A node stays in its sample of 64 regions until that is used up, and then tries up to 32 others at equal distances. Only then does it extend
its own limit. Samples can miss, so a later success lowers the extension again; otherwise the limit would creep.
There is at least one preferred region for four nodes, which keeps conflicts rare, and costs 36 GB on 64 nodes.

`lab_load` in virtual time, modest, one seed, verified data and a clean `fsck`. Mapped space is counted in pages of 1 MiB.

| load | figure | before | after |
| --- | --- | --- | --- |
| the lab's, 64 nodes | CAWs per tile; commands/s | 8.65–8.70; 52,040–52,270 | 8.69–8.76; 52,140–52,410 |
| | peak use; mapped, GB | | 17; 35 |
| scenes of 200 MB, 64 nodes | CAWs per GB | 125–130 | 126–127 |
| 2,000 tiles/s, 16 nodes | CAWs and reads per tile | 6.26–6.27; 22.4–22.5 | 6.26–6.27; 22.4–22.5 |
| 4 nodes after 4 turnovers | CAWs per tile | 10.08 | 10.17 |
| | peak use; mapped, GB | | 52.2; 60.1, and the same after 16 turnovers |

The first three use `--volume-gb 400000 --old-tiles unlink --cached-paths`. The last is `--nodes 4 --volume-gb 2000 --fill 2.5 --aged 2.5
--aging-mb 200 --aging-scene-mb 65 --aging-tiles 12`.

The lab's load pays 0.6% more CAWs, probably because its small files now find partly free groups.

A wrong guess was that the search for partly free groups would reuse the groups of deleted tiles. It takes four per refill, so one node that wrote
2.7 GB of tiles, with a peak use of 0.3 GB, mapped 2.8 GB. An emptied group now always returns to its region's map.

**Limits.** Groups that are less than half free are reused only on a nearly full volume. If small files are deleted at random, a group is
72% full on average, which would map 1.4 times the use; that is computed, not measured. Volumes of a few GB have no region maps.

## Trim

An UNMAP has no condition and can land late, like a plain write. So the node takes free blocks into its pool, unmaps them, and frees them by
a second transaction. Fencing, drains and quarantine then apply unchanged, and the simulator checks an unmap as a plain write of zeros.
The mutants `late_unmap` and `unmap_in_pool` break the two halves of that rule.

- It takes at most a quarter of the pool records, and stops after an unanswered command. Half would end an incarnation that cannot drain.
- It needs LBPRZ. Without that, an unmapped sector may return an earlier image, such as an inode from before its tombstone.
- It does not answer FITRIM. `fstrim.timer` would then run on all hosts at once.
- Nothing records what is unmapped, as in XFS. Regions that were never used are skipped, so a run covers about the peak use.

## Checks of the restored preference

`lab_load --volume-gb 400000 --old-tiles unlink --cached-paths --warmup 3 --duration 6`, without and with it:

| load | p99, ms | CAWs per tile |
| --- | --- | --- |
| modest, seeds 1 to 3 | 24.4–26.0; 24.6–25.1 | 8.91–8.94; 9.00–9.01 |
| slow | 105.6; 109.5 | 8.86; 9.02 |
| modest, 4,000 MB/s offered | 61.7; 62.0, with a maximum of 198 instead of 97 | 8.54; 8.66 |

These runs are too short to show a difference in the mapped space.
