# Results against the goals

## 0.2.0

64 mounts on an otherwise idle 32-core AMD EPYC virtual machine; uid 65534, depth 6, a new, preallocated LUN in memory
for each run, and 10 s unless stated. A driver called `cluster up` and `bench` with the options of `bench/publish-limits`,
`peak-publish` and `lab-day`. 0.1.0 (6eb1039) ran under the same rig through `--node-binary`. Every run verified its data
and ended with a clean `fsck`, and none is left out. Deleted scenes are verified by sample, as are the tiles of `unlink`.

| series | commit | commit wait (commit-wait.md) | the vCPUs' wait for the host per round; of 0.1.0's rounds |
| --- | --- | --- | --- |
| A, alternated with 0.1.0 | fec8bc4 | the withdrawn policy | 222, 1, 3 s; 73, 197, 2 s |
| B, with single runs of 0.1.0 | 3019b78 | the withdrawn policy | 7, 21, 12 s; 3, 1, 1 s |
| C, not alternated | 2710195 | four rules, factor 4 | 121, 301, 542 s, beside 1,576, 1,482, 3,027 s of CPU time |

The release has a factor of 5 (2028811), and was not measured. Brackets give a run's steal time, if 5% or more.

### Modest, at the CAW limit

| load | runs, in tiles/s | p99 (ms) | goal | verdict and bottleneck |
| --- | --- | --- | --- | --- |
| 6,000/s beside 3 GB/s | A: 5,978; 5,974; 5,949, with 2.93; 2.94; 2.93 GB/s | 180; 175; 174 | p99 under 100 | **missed**; see below |
| | C: 5,821 [8%]; 5,483 [16%]; 5,472 [18%], with 2.81; 2.71; 2.75 GB/s | 1,107; 1,377; 1,150 | | **not carried** |
| | A with affinity: 5,961 [9%], with 2.83 GB/s | 552 | | |
| | 0.1.0: 2,945; 2,891 [14%]; 2,919, with 1.47; 1.45; 1.67 GB/s | 10,302; 10,702; 10,550 | | |
| 4,000/s beside 3 GB/s | B: 3,989, with 2.96 GB/s | 138 | | |
| 10,000/s | B: 9,955; 9,959; 9,963. C: 9,926 [6%] | 271; 282; 288. 284 | p99 under 100 | **missed**: 2.0 CAWs per tile, 98% busy |
| peak | A: 12,110 [10%]; 12,371; 12,361 | 355; 348; 350 | 11,500 | met, at 1.60 CAWs |
| | C: 11,886 [7%]; 11,562 [13%]; 11,528 [22%] | 366; 369; 377 | | met, at 1.67 CAWs |
| | 0.1.0: 3,349; 3,332 [12%]; 3,342 | 534; 569; 549 | | 5.92 CAWs |
| peak on slow | B: 4,868 | 832 | 5,200 | **missed**: 1.97 CAWs, 95% busy |
| random names | B: 7,322 | 533 | 6,500 | met |
| flat; staging | B: 5,297; 5,198 | 304; 419 | 5,000 | met |
| one thread | B: 3,506. C: 3,392 | 34. 35 | 4,700 | **missed**: 18 ms of serial calls per tile, CAWs 75% busy |
| replace; unlink | B: 4,680; 4,551 | 411; 1,155 | 3,000; 4,000 | met |
| four listers beside 2,400/s | B: 2,395; longest listing 391 ms | 72 | 200 ms | **missed**; not traced |

Beside ingest, A took 24 cores and 75% of the CAW rate, and C 20 cores and 56%. In virtual time (`lab_load`, withdrawn
policy) the link is 98% busy and the p99 45 ms, so there is little bandwidth to recover from a stall. C differs from A in both
steal time and policy, and these runs cannot separate the two: repeat it on a quiet host. From 12 to 34 s of the fault run
below, the p99 was 64 ms. The start of a run, which creates the directories, may therefore set the p99 of 10 s; that was not checked.

### Flash

| load | runs, in tiles/s | goal | verdict and bottleneck |
| --- | --- | --- | --- |
| z/x/y | A: 27,359 [5%]; 30,835; 30,605. C: 27,913; 23,543 [12%]; 22,679 [14%]. 0.1.0: 14,607; 13,024; 15,407 | 30,000 | met only in A without steal time. CPU: 950 µs per tile, 610 of them in nodes |
| with affinity | A: 37,370; 48,208; 48,431. C: 42,247; 31,457 [10%]; 33,837 [6%]. 0.1.0: 17,591; 22,384; 20,739 | 50,000 | **missed**: 645 µs per tile allow 49,600 on 32 cores |
| commands per tile | 13 to 15; 16 on modest. 0.1.0: 58; 62 | 14 | met in 11 of 12 runs on flash |
| 24,000/s | B: 23,897; 23,843; 23,896, p99 214; 300; 208 ms | p99 under 100 | **missed**: 29 cores busy |
| 40,000/s with affinity | B: 39,245; 38,515; 39,355, p99 388; 511; 322 ms | p99 under 100 | **missed**: 31 cores |
| beside 3 GB/s | B: 16,921, with 2.98 GB/s | 18,000 | **missed**: 29 cores |
| flat | B: 13,532. C: 13,503 | 20,000 | **missed**: the kernel's directory lock, with 26 cores busy |
| 40,000 creates; unlinks, with affinity | B: 1.18; 0.82 s | 1 s | **missed**; met |
| `O_TMPFILE` | B: 45,133; 42,670; 45,173 | 50,000 | **missed**: 30 cores |
| with affinity | A: 68,743. B: 62,398; 57,997 | 80,000 | **missed**: 31 cores |
| library with affinity | A: 134,630 | 150,000 | **missed**: 28 cores |
| library on modest | B: 15,655 | 15,000 | met, at 1.27 CAWs |
| a mix: `--threads 8 --replace --temporary-name staging --request-size 4KiB --read-back concurrent` | B: 5,431. 0.1.0: 3,872 | 2 times | **missed**, 1.4: 29 cores |
| 256 nodes | B: 17,079 | 80% of 64 nodes | **missed**, 56% of A: 1,724 µs of CPU per tile |

With one node dead and one paused (B, 40 s, beside 3 GB/s), the survivors met 90% and 1 s. On modest at 6,000/s they
published 5,812/s against 6,096 outside the faults, and waited at most 242 ms; with the victims' tiles the run's p99 is 6.1 s.
On flash they published 19,069/s against 17,866, and waited at most 194 ms.

### The lab's load

These runs last 20 s on an empty volume without faults, which is too short for reclamation to reach its steady rate.
The goals are for 30 minutes at 95%. Every run of 0.2.0 carried 552 to 555 tiles/s.

| load | GB/s | p99 (ms) | goal |
| --- | --- | --- | --- |
| modest, 400 GB | A: 2.98. B: 2.99; 2.98. C: 2.99. 0.1.0: 2.66 | 56 [7%]. 51; 50. 79 [19%]. 175 | load carried; 40 ms **missed**, with CAWs 32% busy |
| slow, 2 TB | A: 2.97. B: 2.95; 2.97. C: 2.95. 0.1.0: 1.59 | 305. 265; 286. 273. 5,024 | load carried; 100 ms **missed**: serial round trips of 5 ms, with CAWs 63% busy |
| 1.5 GB/s written and read back, modest; slow | B: 1.50; 1.46 | 45; 265 | carried, but not by 16 serial streams |
| one stream on modest, write | A: 2.10. B: 2.06; 1.84; 2.11. 0.1.0: 1.47 | | 2.5 **missed**; not traced |
| the same, cold read | A: 2.07. B: 1.96; 1.73; 2.05. 0.1.0: 0.71 | | 2.5 **missed**; not traced |

### Not measured in these series

In virtual time only: slow works off a backlog at 3,188 MB/s (goal 3,200; admission-control.md), and scenes take 209 CAWs
per GB (goal 200; region-maps.md). backup-heartbeats.md has late heartbeats on 3 and 4 nodes.

Not run: the 30-minute day, any aged or 95% full volume, 16 separate machines, OCFS2 and GFS2, read leases off, a node's
memory, tar, rsync and gdal2tiles, the library in one directory, and flash with affinity beside ingest or in one directory.

## Commit 3cc2a31

The individual runs behind docs/manual/performance.md as of commit 3cc2a31, and the goals that they were
compared with. The machine is a 32-core AMD EPYC virtual machine, with the LUN in memory. It shares its
host; runs marked † lost a large share of their CPU time to other tenants.

### The lab's day

`bench/lab-day`, one run: 30 minutes on the modest profile, with 556 tiles/s and 3 GB/s of scenes
offered, read-back, cross-node deletion, and a node killed or paused every minute. The volume has 400 GB
and is 95% full; 87% of it are files of zeros and the rest is aged. All tiles and 1% of each deleted scene
were verified, and `fsck` was clean.

| figure | measured | goal |
| --- | --- | --- |
| tiles/s | 554 | 556 offered |
| publish p99 | 91 ms, or 82 ms without the victims; 67–94 ms by minute | 100 ms: met |
| survivors' p99 and maximum in the worst fault | 102 ms and 887 ms | maximum under 1 s: met |
| ingest | 2.81 GB/s | 3 GB/s: missed |

The link was 87% busy and the CAW engine 77%. Bursts of CAWs delay every command, and admission control
takes that for a queue of data.

The slow profile cannot carry this load. In 100 s of it (`PROFILE=slow DURATION=100`, commit 9161f08), the CAW engine was
83% busy, 487 tiles/s and 1.6 GB/s got through, and the backlog raised p99 to 12.6 s. Nothing was lost.

### Peak rates

`diskbound cluster up --nodes 64 --profile flash --memory --size 48G --preallocate SIZE`, with SIZE above
what the run writes, then `diskbound bench` with the arguments shown. Each cell lists three runs of about 5 s.

| arguments | rate | p99 (ms) | CAWs per operation | goal |
| --- | --- | --- | --- | --- |
| `publish --threads 16` | 21,544; 20,890; 20,836†/s | 113–118 | 5.44–5.45 | 40,000/s: missed; 6 CAWs: met |
| `publish --layout flat` | 11,621; 11,352; 10,584†/s | 32–35 | 6.34–6.38 | 40,000/s and 6 CAWs: missed |
| `publish --rate 10000` | 9,965; 9,966; 9,963†/s | 64–79 | 6.4–6.5 | p99 under 100 ms: met, below the goal's rate |
| `publish --threads 8 --ingest-rate 3G --scene-sample 10 --scratch-rate 200` | 12,439; 12,164; 11,838†/s, beside 2.84–2.88 GB/s | 79–83 | 6.2 | 20,000/s: missed |
| `publish --threads 16`, modest profile | 3,253; 3,251; 3,216†/s | 805–846 | 6.05 | 3,000/s: met |
| `hot-directory`, create | 20,321; 19,965; 19,237†/s | 5 | 2.09 | 40,000/s: missed |
| `hot-directory`, unlink | 27,024; 26,777; 25,833†/s | 4 | 3.36 | 40,000/s: missed |
| `hot-directory --listers 2`, create | 14,336; 13,949; 13,715†/s | 28–30 | 2.09 | half the rate: met |
| `hot-directory --listers 2`, unlink | 18,910; 19,208; 18,136†/s | 28–32 | 3.36 | half the rate: met |
| `ingest --size 128M --threads 1`, write | 6.14; 6.15; 6.14† GB/s | | | 5.76 GB/s: met |
| the same, read | 6.26; 6.28; 6.30† GB/s | | | 5.76 GB/s: met |
| `stream --size 2G`, 2 nodes, write | 1.78; 1.60; 2.15† GB/s | | | 2 GB/s: met in some runs only |
| the same, cold read | 1.42; 1.50; 1.41† GB/s | | | 2 GB/s: missed |

The stream's write varies with the host: another idle one gave 2.25–2.72 GB/s. On hosts with heavy
contention, `publish --threads 16` gave 7,400–18,200/s. In the hot directory, under 1% of CAWs miscompare,
and the longest listing took 301 ms. The in-memory FUSE filesystem publishes 65,400–69,700 tiles/s in z/x/y
and 94,000–98,200 flat (`bench/ceiling`, 2 threads).

The last part of `bench/peak-publish` runs the load with ingest for 40 s, and kills one node and pauses
another for 22 s of that.

| three runs | measured | goal |
| --- | --- | --- |
| tiles/s during the faults, beside 2.96 GB/s | 12,809; 13,338; 13,441 | |
| relative to the rest of the run | 1.02; 1.02; 0.99 | 0.9: met |
| survivors' p99 and maximum | 56–60 ms; 209–695 ms | maximum under 1 s: met |

### gdal2tiles

`PREALLOCATE=2G bench/gdal2tiles` on 64 nodes took 1.50, 1.56 and 1.53 times as long as on a local disk.
The goal is 1.25. A tile takes 95 FUSE requests, 57 of them lookups, and the nodes share gdal2tiles' cores.

### Overload, a full volume and size

One run each; `journal/failures-at-scale.md` has the details, and each failure with its defence removed.

| command | result |
| --- | --- |
| `bench/full-volume`, 8 cores | On 16 GB, ten turnovers at 95% run at 0.95 of the rate at 50%, without ENOSPC. One node can write 99.9% of what `statfs` offers. |
| the same on 500 GB with `SPARSE=1` and 90% scenes | 335 MB/s at 95% and 393 at 50%, bound by CPU. That is 0.85, and misses the goal of 0.9. A 1 GB scene goes into the fragmented space at 0.42 GB/s. |
| `PARTS=allocation bench/scale`, synthetic bitmaps | At 95% full, 400 TB allocates tiles at 0.75 and scenes at 0.86 of the rate of 256 GB, and misses the goal of 0.9; its memory was not preallocated. With `LARGE_SIZE=128T` on 8 cores the ratios are 1.02 and 1.06. |
| `FILES=10000000 NODES=16 PARTS=files bench/scale`, 8 cores | Latency is unchanged, a mount takes 0.06 s and a node peaks at 402 MiB. `fsck` checks 807,000 files/s in 87 MiB; extrapolated, a billion files on 400 TB take 21 minutes and 24 GB. With 20 million files, commit 04221cd peaked at 520 MiB, above the goal of 512. |
