# Heartbeats in the slot's backup

## Problem

Three faults had one cause: everything that a node tells its peers went through one sector, one CAW at a time.

| fault | 6eb1039 |
| --- | --- |
| A slot's sector fails | The node rejoined after 8 s, and lost about 150 KB of accepted writes, its locks and its open orphans. |
| All CAWs of the slot table take 10 s; 4 nodes, 8 GB, 95% full | Grace periods took three such heartbeats, and a publish 46 to 49 s. |
| The same delay, and a node dies | Observers counted 16 of their own heartbeats: 171 to 181 s. |

## Options

| option | result |
| --- | --- |
| Stop calls, commit, claim a new slot, and then leave the old one | Not built. It still ends the incarnation, and so its locks and keys. |
| Several heartbeats in flight | Impossible: each CAW expects the image of the one before. |
| Count seconds instead of heartbeats | Not built. After a stall of the array, the first node to resume would evict the others. |
| Write every heartbeat twice | Rejected in damaged-slots.md for its cost. |
| **Heartbeat in the backup too, while the sector is late or fails** | Chosen. It costs nothing otherwise. |

A takeover need not win both sectors, as damaged-slots.md assumed: the journal is the fence. So an acknowledged
heartbeat in the backup does not prove that the node has not been taken over.

Observers read the backup of a slot that has missed a heartbeat. If all N nodes are late, that is N reads per node
and heartbeat. A late heartbeat can land after twenty newer ones, so a difference of counts no longer shows how
recent a report is. A grace period now needs three observed changes in one of the two sectors.

The backup does not help if every heartbeat CAW is slow. So an observer also counts the intervals during which its
heartbeat is pending, if the previous one took as long, and at most 12. Grace periods then skip the late nodes under
space pressure (unreported-opens.md). Takeovers run in the background, because their CAW is late too.

## Measurements

Real mounts, a disk server in memory, and a loaded machine with 32 cores. Every CAW of the slot table took 10 s. Each
new figure has two runs; runs were not alternated. The first two old figures are from the fault tests that found this.

| | 6eb1039 | now |
| --- | --- | --- |
| 4 nodes, 8 GB, 95% full: longest publish | 46 to 49 s | 0.1 s or less, at an unchanged rate |
| 3 nodes: a dead node's `flock` ends after | 171 to 181 s | 27 s, of which 10 s are the takeover's own CAW |
| 16 nodes, flash, 16 GB, 95% full, `bench publish --rate 556 --ingest-rate 120M` for 40 s | one run, stopped after 150 s with 5,256 tiles | 556 tiles/s, p99 25 and 34 ms, no eviction |

With the backups late as well, the simulator takes a dead node over within two lease periods. The tile rate was not
measured for that case, nor at 400 GB.

The first version let a heartbeat go without a report if the other sector's was just preparing one. On a real mount
both timers expire in one tick, so the backup never got a report. The simulator's exact timers hid that.

## A refused repetition of a CAW

Seed 42446057 ended with no free slot after 67 rejoins. A directory sector refused writes, and on a LUN that cannot be
drained, each CAW that timed out and was then refused ended the incarnation, since its first copy could still land.
That is harmless for hints, heartbeats, rollbacks and aborts, and for an intent while its sequence number stays
uncommitted. The rollback now lists it until the expected image has been replaced. Twelve such entries would end the
incarnation as well, so a sector with a stray intent gets no other. A commit, a claim of a slot and the open lists
keep the old rule; their sectors belong to one incarnation or slot, so a rejoin can avoid them.

Seed 42157607 lost a write when its node left a damaged slot. Both are now scripted tests, in `StraySwapTest` and
`RefusedSectorTest`.

## The checker

It accepted any rejoin as the cause of `EIO`, so a node that rejoined after every refused CAW passed 500 seeds. Each
rejoin now needs one of four causes. The first list had three; seed 463 showed the fourth, timed-out writes that
occupy half of a pool. A refusal also stops explaining errors two lease periods after it last occurred.
