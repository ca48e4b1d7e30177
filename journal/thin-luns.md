# Thin LUNs: preferred regions and trim

## The problem

[Bug 1529](bug-1529-churn-maps-thin-lun.md). Most arrays are always thin, so they kept all deleted data.

## Reuse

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

## Three tests in virtual time that fail with the preference

| test | finding |
| --- | --- |
| `StreamSchedulerTest.LongStreamYieldsAfterItsTurn` | It expects a write to wait over 500 ms. Over six seeds the longest wait is 517 to 624 ms if all regions are preferred, and 326 to 496 ms otherwise; the writers finish after 1.5 to 1.7 s in both cases. In seed 1 that wait coincides with two refills of 357 and 214 ms, so the bound seems to measure refills and not turns. The test needs a scenario in which the scheduler causes the wait. |
| `StreamSchedulerTest.TurnsAreLongWhileSpaceIsShort` | Its volume has no region maps, so extensions only added reads; such volumes now prefer all regions. It then passed on one commit and failed on a later one, with 2.2 s against 2 s, so it also depends on the random numbers. |
| `SharedFilesTest.SlowAppenderKeepsTheLockFromItsOpenToItsWrite` | It fails too if all regions are preferred, with 39 and 26 round trips on two commits. Its cause was not found. |

None of the three has been changed.
