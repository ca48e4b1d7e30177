# The three failures, with and without their defences

## Problem

A scenario that passes shows that a defence works only if the scenario fails without it.

## Method

**Figures are in virtual time, except in the last two sections.** Real `Filesystem` nodes run on the disk server's queue model with
the modest profile: 1 ms, 3.5 GB/s and 20,000 CAWs/s. Nodes take no CPU time, there is no FUSE and no
TCP, and file data is timed but neither stored nor read back. Each run ends with a crash of all nodes
and a clean `fsck`. Real mounts were rejected for this comparison because the machine had a load of 60
to 120 on 32 cores, which would have been most of what they measured.

Each defence is removed by a substitution in `tests/mutation/defences.toml`, so the product has no
switch for it. The command is `make bench-defences OPTIONS="--seed N"`. Cells give the range over
seeds 1 to 3, at commit 781480a.

## Hot directory

Two clients per node create empty files in one new directory for 4 s. Without the defence, every
create also locks the directory's state record, and no retry backs off. The trie stays.

| nodes | creates/s | miscompares | creates/s without | miscompares without |
| --- | --- | --- | --- | --- |
| 1 | 901–902 | 0.4–0.5% | 456–457 | 11% |
| 4 | 2,052–2,059 | 21% | 322–324 | 28–29% |
| 16 | 7,118–7,138 | 15% | 298–308 | 34–35% |
| 64 | 8,992–9,000 | 9.7–9.8% | 85–87 | 55–57% |

Without the defence, the rate falls as nodes are added, and at 64 the slowest node creates nothing.
With it, the slowest node has 95% of the fastest one's rate. The miscompares that remain are
probably stale cached leaves; this was not measured separately. They are twice the 5% aimed at for
the flash profile. After the later changes to directories, seed 1 gave 9,428 creates/s and 5.7% on 64
nodes, and 89 creates/s without the defence.

## Heartbeats under load

64 nodes start files of 16 MiB at random times, 7 GB/s in all, whether or not earlier ones have
finished. Each also writes one 64 KiB tile at a time. Without the defence there is no admission control.

| period | heartbeat median, ms | maximum | median without | maximum without | tile median, ms | without |
| --- | --- | --- | --- | --- | --- | --- |
| 0–2 s | 2.6–2.8 | 4.9 | 49–56 | 129 | 20–21 | 414–480 |
| 2–4 s | 2.4–2.6 | 4.6 | 103–111 | 193 | 20 | 1,036–1,149 |
| 4–6 s | 2.4–2.5 | 4.2 | 106–118 | 217 | 18–19 | 899–1,046 |
| 6–8 s | 2.2–2.3 | 6.5 | 79–88 | 180 | 19 | 891–967 |

The defence costs 5% of the data rate: 3.26 to 3.35 GB/s against 3.40 to 3.50. The slowest tile takes
0.6 s with it and 5.0 s without.

Wrong guess: without admission control this queue was expected to grow until a node was evicted. The
delay levels off near 100 ms, presumably because every file needs round trips through the same queue
before it can write more. What the defence saves here is latency, by a factor of 40 to 50.

### An eviction

Reads have no such feedback. In the scenario `eviction`, clients of 8 nodes each keep one 1 MiB read
outstanding for 120 s on a 1 Gbit/s link: either all on one node, whose own link it is, or spread over
the nodes, with the link at the LUN. The lease period is the default, commands do not time out, and the
delay is that of the first node's heartbeats. Seeds 1 to 3, at commit 615b61f.

| link | MiB requested | longest heartbeat, ms | evictions | longest without | evictions without |
| --- | --- | --- | --- | --- | --- |
| one node's | 64 | 3.2 | 0 | 537 | 0 |
| one node's | 512 | 3.2 | 0 | 4,297 | 0 |
| one node's | 1,280 | 3.2 | 0 | 10,743 | **2** |
| the LUN's | 64 | 8.4 | 0 | 539 | 0 |
| the LUN's | 512 | 8.4 | 0 | 4,299 | 0 |
| the LUN's | 1,280 | 8.4 | 0 | 10,745 | 0 |

A heartbeat is a CAW and a read of the slot table. Both queue, so at 10.7 s each the slot stays unchanged
for longer than the 16 s that peers wait. The node is evicted, rejoins and is evicted again. A shared
queue evicts nobody, because an observer counts its own heartbeats, which are delayed as much. That is a
second defence, and the reason why no load on the LUN alone reproduces an eviction. Admission control
costs a lone reader 6% of its link: 117 against 125 MB/s.

### False space pressure

After 12 s of the write overload, heartbeats sped up tenfold on a nearly empty volume. The orphan queue was
suspected, but the scenario deletes nothing. Blocks that awaited a commit occupied all 64 window
records, the refill gave up after a second, and that was taken for a full bitmap. The refill now keeps
waiting while the summary shows enough free blocks. Seed 1, before and after 462b9f3:

| period | heartbeats/s before | GB/s before | heartbeats/s after | GB/s after |
| --- | --- | --- | --- | --- |
| 8–10 s | 64 | 3.30 | 64 | 3.28 |
| 12–14 s | 628 | 3.10 | 64 | 3.21 |
| 16–18 s | 639 | 3.02 | 64 | 3.24 |
| 18–20 s | 642 | 2.92 | 64 | 3.04 |

The rate still declines, probably because such a node commits all its files again and again to free a
record. A half-full orphan queue had a similar fault: it signaled even if its entries were waiting for
the sweep or a `close`. Now only entries that await a round count. That change has a test but no timing.

## 95% full

16 nodes on a 4 GiB volume each write a 256 KiB file every 50 ms, and delete the oldest file of a set
that they share. That is 320 files/s for 25 s, or ten turnovers of the free space at 95%. Without the
defence there is no pressure round, and no node returns blocks of its window.

| full | files/s | ENOSPC | files/s without | ENOSPC without |
| --- | --- | --- | --- | --- |
| 50% | 317–318 | 0 | 317–318 | 0 |
| 80% | 315–316 | 0 | 316–317 | 0 |
| 90% | 316–317 | 0 | 291–292 | 0 |
| 95% | 316–317 | 0 | 168–170 | 2,520–2,632 |

Without the defence, over a third of the writes at 95% fail although the live data never grows. At
80 MiB/s, the four or five ordinary heartbeats that an orphan waits hold more than the 200 MiB that
are free. With it, every node keeps at least 19.4 of its 20 files/s. After the changes in the next
section, seed 1 gave 317 files/s at 95%, and 168 with 2,682 ENOSPC without the defence.

## Compare-and-writes on an aged volume

`scale_experiment aged_volume SEED` fills 64 GiB to 95% from 64 nodes, then replaces random files at
the lab's rates: 556 tiles/s and 3 GB/s of 16 MiB scenes. That took 18,500 of the LUN's 20,000 CAWs/s
within a minute, and ingest fell to 2.5 GB/s. Windows and groups took 8,600 of them: each group that a
scene touches costs four, and a scene was spread over three times the groups that it could fit in.

Each change alone, seed 1, after 50 s of both loads and then with one load at a time:

| change | both, CAWs/s | GB/s | scenes only, CAWs/s | tiles only, CAWs/s |
| --- | --- | --- | --- | --- |
| none | 18,548 | 2.48 | 13,461 (after 75 s) | 7,580 |
| bulk data and small allocations in different groups | 16,660 | 2.84 | 11,076 | 7,692 |
| a refill takes the rest of its last group | 17,159 | 2.75 | 10,933 | 7,665 |
| a release covers 16 groups instead of 4 | 17,056 | 2.71 | 11,525 | 7,642 |
| a release ends at a group's boundary | 18,363 | 2.47 | 11,894 | 7,678 |
| small orphans neither signal pressure nor are folded at once | 17,304 | 2.66 | 11,657 | 5,192 |
| the search skips groups below half of the best, not a quarter | 17,431 | 2.75 | 10,883 | 7,597 |
| none, seeds 1 to 3 | 17,041–18,548 | 2.48–2.88 | 12,091–13,461 | 7,580–7,677 |
| **all, seeds 1 to 3** | 14,147–14,690 | 2.92–2.93 | 8,687–10,123 | 5,122–5,230 |

The seeds differ by as much as most single changes gain, so only the sum and the tiles' column are
certain. A replaced tile fell from 13.8 CAWs to 9.3, and a replaced scene from 70–78 to 49–59.

- **Fragmentation still grows.** With the loop lengthened to 390 s, two seeds of a nearly final version
  reached 16,500–16,900 CAWs/s and 2.65 GB/s. Orphans and windows hold most of the 3 GB that are free,
  so the search has little choice. A larger volume should have more; that was not simulated.
- **Wrong guess: wide releases are good for every file.** The simulation has few deletions per node, and
  showed a gain. Real mounts on a half-full volume lost 18% of their rate, because one conflict undid up
  to 36 intents. Now only a single file's release goes beyond four groups.
- Rejected: "Give bulk data the least fragmented group of the window first" ended at 16,300–16,500
  CAWs/s after 390 s, within the seeds' spread. Scanning 1,024 groups at a time instead of 256 did about
  as well as the higher threshold, but reads more for each refill.
- Not built: releasing orphans directly from the ledger, which could save the queue's remaining 470
  CAWs/s and their commits.

On real mounts the gain is small, because the load is bound by CPU and mostly tiles. This is `bench churn`
on 16 GB, modest, 64 nodes on an 8-core AMD EPYC virtual machine, with the versions run alternately:

| full | scenes' share | version | CAWs per file | files/s |
| --- | --- | --- | --- | --- |
| 50% | 50% | before | 13.3; 13.3; 13.5 | 1,163; 1,184; 1,136 |
| 50% | 50% | wide releases for every file | 16.7; 16.8; 17.6 | 968; 956; 941 |
| 50% | 50% | final | 13.4; 13.6; 13.5 | 1,099; 1,177; 1,126 |
| 95% | 50% | before | 15.0; 15.0; 15.6 | 1,113; 1,060; 965 |
| 95% | 50% | final | 14.4; 14.6; 15.0 | 1,109; 1,014; 1,088 |
| 95% | 95% | before | 18.5; 18.4; 18.4 | 813; 869; 701 |
| 95% | 95% | final | 16.1; 16.7; 16.6 | 835; 677; 824 |

## Full size, on real mounts

One run each unless stated, on AMD EPYC virtual machines that ran nothing else, with the LUN in memory.

**Heartbeats** (`bench/heartbeats`, 32 cores). A closed loop of 128 writers kept the modest LUN 90.8% busy
for 5 minutes. Heartbeat p99 was 7.1 ms and the maximum 11.6 ms, the slowest node got 0.97 of its share,
and nobody was evicted. Delays of 10 s on one node and on all evicted nobody; 30 s gave one eviction and
a rejoin. One node alone wrote 0.77 GB/s with two threads.

**500 GB** (`bench churn --scene-percent 90`, flash, 32 cores). The contents were sparse, with 16 non-zero
bytes in each block, so that the LUN fit in memory; every byte was transferred and verified. That needs the
commit "Add sparse contents to the churn and exhaust workloads". Ten turnovers
at 95% wrote 249 GB at 1.33 GB/s, against 1.31 GB/s for 124 GB at 50%. There was no ENOSPC, use stayed
between 95.0% and 95.4%, and the slowest node had 0.62 of the fastest one's rate. A 1 GB scene then went
into the fragmented space at 1.53 GB/s, and one node wrote 99.94% of what `statfs` offered.

**400 TB** (`PARTS=allocation bench/scale`, 32 cores). The bitmaps were synthetic: all 95 million group
records, with 5% free in scattered runs of 32 KiB. Each phase lasted only 1 to 5 s.

| volume | tiles/s | CAWs per tile | scenes, GB/s | CAWs per 32 MB scene |
| --- | --- | --- | --- | --- |
| 256 GB | 20,265 | 4.38 | 4.64 | 516 |
| 400 TB | 18,800 | 4.37 | 4.69 | 483 |

Size matters little, but fragmentation does: in such space the modest profile's CAW rate would limit
ingest to about 1.3 GB/s, and deleting the scenes would lower that.

**One directory** (`bench/hot-directory`, 8 cores).

| entries | creates/s | CAWs per create | unlinks/s | CAWs per unlink |
| --- | --- | --- | --- | --- |
| 40,000 | 7,827 | 3.6 | 13,764 | 3.4 |
| 400,000 | 7,686 | 3.6 | 12,417 | 4.4 |
| 4 million | 8,162 | 3.6 | 12,362 | 4.7 |

The longer runs include reclamation, which starts after a few seconds. On modest (32 cores), creates used
98.6% of the CAW rate and unlinks 99.8%. Racing for one name, 64 nodes won 157 times a second, and the
longest attempt took 40 ms. The race is not fair: nodes won between 0.4 and 10.7 times a second, and on 8
cores one won nothing in 10 s.

**20 million files** of 100 bytes (`NODES=16 PARTS=files bench/scale`, flash, 8 cores). The read-back was
stopped after 5.8 million files, and the remaining steps were run by hand, three times each.
`fsck --verify-data` then checked every checksum in 70 s.

| files | publish, ms | `stat`, ms | mount, s | node, MiB | `fsck`, files/s | `fsck`, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 4.5 | 0.92 | 0.06 (another run) | | | |
| 2 million | 1.03 times that run's empty volume | 1.16 times | | 118 | 881,000 | 79 |
| 20 million | 4.4–4.8 | 0.86–0.92 | 0.05–0.06 | 230 | 883,000–947,000 | 85–92 |

Extrapolated, a billion files take `fsck` 19 minutes. Its memory grew by 6 to 13 MiB for 150 GB more in use,
which agrees with two bits per block and gives 24.4 GB for all of 400 TB. The first restart of a node that
had served the files took 2.9 s and looked like a slow mount; it includes the teardown of the old one.

## The release's repetition

results-against-goals.md has the figures. Three are worse than before, and none was traced.

| scenario | before | at the release | what differed |
| --- | --- | --- | --- |
| allocation on 400 TB against 256 GB, tiles and scenes | 0.93, 1.01 | 0.75, 0.86 | One run each. The 400 TB run takes new memory, which these machines supply slowly; 128 TB on another machine gave 1.02 and 1.06. |
| 500 GB, 95% against 50% | 1.02 | 0.85 | 8 cores instead of 32. 04221cd gave 0.87 on the same machine. |
| a node's peak memory with 20 million files | 230 MiB | 520 MiB | The earlier run had stopped its read-back at 5.8 million files. |
