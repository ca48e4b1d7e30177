# Results against the goals

## 0.2.0

64 mounts on an otherwise idle 32-core AMD EPYC virtual machine; uid 65534, depth 6, read leases on, and a new, preallocated LUN
in memory. **Each figure is one run of 10 s unless stated**; semicolons separate runs, and none is left out. A driver called
`cluster up` and `bench` with the options of `bench/publish-limits`, `peak-publish` and `lab-day`. 0.2.0 was a unity build with PGO.
0.1.0 (6eb1039) alternated with it under the same rig (`--node-binary`). Every completed `bench` run verified its data and had a
clean `fsck`. Deleted scenes are verified by sample, as are the tiles of `unlink`. Steal time was at most 1% unless stated.
The series ran on separate virtual machines: A is 4fd3eeb, B is 62424b3, and C is e999dfd.

**Gains of the rig, not of the product:** `--affinity` (1.4 to 1.5 times on z/x/y); creating a tile's directories from the deepest
one up (benchmark-harness.md); and runs of 60 s instead of 10 s, which dilute the start without directories, keys or pools.

### Modest, at the CAW limit (A)

| load | 0.1.0, tiles/s | 0.2.0 | goal | verdict and bottleneck |
| --- | --- | --- | --- | --- |
| 6,000/s beside 3 GB/s, 60 s | 2,937; 2,928; 2,901 (10 s) | 5,997; **5,581**; 5,997; C: 5,997 | 6,000 | met in 3 of 4 runs: link 93% and CAWs 88% busy |
| its GB/s | 1.49; 1.48; 1.54 | 2.99; **2.26**; 2.99; 2.99 | 3 | |
| its p99 (ms) | 10,380; 10,474; 10,654 | 64; **3,492**; 61; 63 | 100 | good runs: 157 to 178 in the first 10 s, then 42 to 50 |
| the same, aged, 95% full, 30 s (B) | | 5,991, 2.97 GB/s, p99 151 | 100 | **missed**: 215, 86, 54 by interval |
| 10,000/s, 60 s | | 9,995, p99 148 | 100 | **missed**: 246 in the first 10 s, then 45 to 50; CAWs 100% busy |
| peak | 3,343; 3,347; 3,344 | 13,210; 13,197; 13,283 | 11,500 | met, at 1.50 CAWs instead of 5.93 |
| peak, aged, 97% full (B) | | 13,018 | 11,500 | met |
| peak on slow | 1,398 (5 s) | 5,418 | 5,200 | met |
| random names | | 7,471 | 6,500 | met |
| flat | 3,042 (5 s) | 6,478 | 5,000 | met |
| staging | 2,867 (5 s) | 5,066 | 5,000 | met |
| one thread, 40 s | 1,492 (5 s) | 4,636 | 4,700 | **missed**: 4.28 CAWs, 99% busy |
| replace | 1,438 (5 s) | 4,788 | 3,000 | met over 10 s; reclamation can lag by 60 s |
| unlink | 2,217 (5 s) | 4,677 | 4,000 | the same; a run of 80 s was stopped for lack of time |
| longest listing | 521 ms (5 s) | 214 ms | 200 | **missed**; not traced |
| one dead, one paused, 40 s | | 5,812 of 6,096, at most 129 ms | 90%, 1 s | met |

The second headline run fell behind in its first 10 s and never recovered: its p99 by interval was 2,143, 2,820, 721, 1,427, 3,183 and
4,765 ms. It had no steal time, 27 commands per tile instead of 18, and 6.3 ms of CPU time instead of 5.3; the link was 76% and
the CAWs 71% busy. The cause was not traced. All four runs used every core, polling included.

### Flash (B)

| load | 0.1.0 | 0.2.0 | goal | verdict and bottleneck |
| --- | --- | --- | --- | --- |
| z/x/y | 10,885 (8% steal); 16,893; 16,690 | 34,921; 44,713; 45,406 | 30,000 | met |
| with affinity | 22,397; 26,382; 28,353 | 51,677; 63,004; 66,706 | 50,000 | met |
| 24,000/s | | 23,912, p99 246 ms | 100 | **missed**: the first 4 s; then 21 to 24 |
| 40,000/s with affinity | | 39,667, p99 111 ms | 100 | **missed**: the first 2 s; then 20 to 22 |
| beside ingest | | 26,241, 2.95 GB/s | 18,000 | met |
| with affinity | | 34,538, 2.96 GB/s | 25,000 | met |
| flat | 10,719 (5 s) | 21,547 | 20,000 | met |
| with affinity | | 36,956 | 25,000 | met |
| 40,000 creates and unlinks, affinity | 1.03 and 0.87 s | 0.92 and 0.63 s | 1 s | met |
| `O_TMPFILE` | | 54,932 | 50,000 | met |
| with affinity | | 75,825 | 80,000 | **missed**: 420 µs of CPU per tile fill 32 cores |
| library, affinity | | 140,142 | 150,000 | **missed**: link 92% busy, 32 cores |
| the same, flat | | 152,744 | 100,000 | met |
| library on modest | | 15,765 | 15,000 | met, without affinity |
| mix | 3,702 | 6,581 | 2 times | **missed**, 1.78: 32 cores |
| 256 nodes | | 24,031 | 80% | **missed**, 54% of the median: 1,318 µs of CPU per tile |
| one dead, one paused, 40 s | | 30,954 of 29,477, at most 243 ms | 90%, 1 s | met |
| commands per tile | 57 to 58 | 9.3 to 10.2 in six runs | 14 | met |
| with read leases off, 5 s | | 16.6, at 19,031/s | 14 | **missed**; not traced |

### The lab's load

The aged runs shared one volume of 400 GB, prepared as by `bench/lab-day` (87% zeros, two turnovers), in this order: modest, slow,
late heartbeats, and the two aged rows above. They precede the allocator change 0332a73. **The days lasted 2 minutes, not 30**,
with one kill and one pause, and slow did not have 2 TB. The next section has 0.1.0's figures.

| load | 0.2.0 | goal | verdict and bottleneck |
| --- | --- | --- | --- |
| modest, aged (B) | 554/s, 2.99 GB/s, survivors' p99 53 ms, at most 332 in a fault | 40 ms | carried; p99 **missed**: 46, 69, 24, 22, 22, 28 by interval, the second with the kill |
| slow, aged (B) | 551/s, **2.40 GB/s**, survivors' p99 551 ms, at most 1,509 in a fault | 3 GB/s, 100 ms | **missed**: CAWs 88% busy, against 55% in the backlog run |
| heartbeats 10 s late, aged, 40 s (B) | 556/s, 2.99 GB/s, no eviction | 90% | met |
| a dead node's `flock` under them (C) | 26.5 s, after one `ETIMEDOUT`; no eviction | 40 s | met |
| 1.5 GB/s read by 16 streams, empty, 20 s (C) | modest 1.49 GB/s, p99 29 ms; slow 1.48, 229 ms | full load | carried |
| backlog on slow, empty, 20 s (C) | 3.23 GB/s | 3.2 | met |
| one stream, write and cold read (A) | 2.02 and 2.40 GB/s; 0.1.0: 1.62 and 0.73 | 2.5 | **missed**; not traced |
| largest node | 168 MiB after the aged runs; 401 with the library, flat | 512 | met |
| 16 machines (1e6bf22), tiles/s | leases on: 4,799; 5,049; 4,654. Off: 4,250; 3,555; 3,808. 0.1.0: 3,383; 3,306; 2,493 | 2 times | **missed**: 1.45 and 1.15 |

The 16 machines used the method of independent-check.md: 6 s, four processes per node, each in its own tree. Their network is a
tunnel with at least 2 ms, which took about as much CPU time as the disk servers. The PGO profile was not yet retrained.

No result: `PARTS=allocation bench/scale` reached a time limit of 110 s before its 400 TB measurements. Not run: 500 GB at 95%,
CAWs per GB, wrong predictions, and heartbeats at 256 nodes.

### Programs (C)

`bench/programs`, one run, split into five parts for each version. **All ten clusters ran at once**, using 8 cores on average.
One part of 0.1.0 reached a time limit of 165 s. The goal of `ls` and `du` is 0.25 round trips for each of 2,000 files.

| program | seconds | floor / local | mounts / local | 0.1.0, seconds | 0.1.0 / local | goal |
| --- | --- | --- | --- | --- | --- | --- |
| gdal2tiles | 8.344 | 1.3 | 1.6 | 23.183 | 4.4 | 1.5 |
| gdalinfo | 0.276 | 3.5 | 2.2 | 2.111 | 17 | 1.5 |
| gdalinfo-large | 1.197 | 4.0 | 2.7 | 16.100 | 37 | 1.5 |
| imports | 2.339 | 2.5 | 6.5 | 12.341 | 37 | 1.5 |
| cog | 0.974 | 1.7 | 1.8 | 3.114 | 5.1 | 2 |
| mbtiles | 6.398 | 3.0 | 2.7 | - | - | 2 |
| envi | 1.371 | 9.9 | 7.8 | - | - | 4 |
| jp2openjpeg | 0.554 | 1.4 | 1.6 | - | - | - |
| netcdf | 0.767 | 5.2 | 5.6 | - | - | - |
| gdalwarp | 0.458 | 1.8 | 2.0 | - | - | 2 |
| gdaladdo | 0.294 | 3.8 | 3.5 | - | - | 2 |
| rasterio-windows | 1.190 | 3.1 | 3.1 | - | - | 2 |
| hdf5-read | 0.317 | 1.9 | 1.7 | 1.732 | 8.0 | 2 |
| hdf5-write | 0.511 | 2.3 | 2.01 | 1.976 | 7.9 | 2 |
| zarr-read | 1.456 | 2.4 | 7.7 | 4.147 | 18 | - |
| zarr-write | 4.240 | 2.3 | 16 | 10.627 | 40 | 3 times faster |
| geopackage | 0.913 | 1.6 | 2.8 | 3.344 | 10 | - |
| shapefile | 3.064 | 22 | 14 | 30.428 | 130 | - |
| flatgeobuf | 0.398 | 2.1 | 2.8 | 2.078 | 15 | - |
| sqlite-scan | 0.396 | 12 | 11 | 6.770 | 284 | 3.5 |
| sqlite-selects | 0.338 | 6.9 | 15 | 10.542 | 611 | 5 |
| ls | 1.202 | 12 | 47 | 13.463 | 481 | 0.5 s |
| du | 0.953 | 6.9 | 41 | 5.835 | 271 | 0.5 s |
| tar-out | 0.256 | 2.3 | 11 | 2.325 | 102 | 10 |
| rsync-out | 0.320 | 1.3 | 3.9 | 2.296 | 25 | 10 |
| cp-out | 0.322 | 6.7 | 14 | 5.215 | 204 | 10 |
| tar-in | 1.400 | 4.9 | 84 | 2.722 | 121 | 3 times faster |
| rsync-in | 6.033 | 3.5 | 74 | 6.439 | 80 | 3 times faster |
| cp-in | 2.704 | 4.2 | 128 | 4.020 | 188 | 3 times faster |
| unzip-in | 5.157 | 6.7 | 139 | 12.773 | 310 | 3 times faster |
| rm | 0.990 | 1.4 | 61 | 0.859 | 65 | 3 times faster |
| opens | 1.514 | 9.7 | 9.3 | 6.372 | 38 | 1 s |

Only cog, gdalwarp, hdf5-read and rsync-out meet their goals. FUSE's floor is itself above the goal for gdalinfo, imports, mbtiles,
envi, gdaladdo, rasterio-windows, hdf5-write, SQLite and opens. Walks take 1.2 CAWs per file, and copies into the volume 3 to 12.
**`rm` was 15% slower than on 0.1.0**, with about as many commands.

| several nodes | 0.1.0 | 0.2.0 | goal |
| --- | --- | --- | --- |
| opens beside writers; their creates/s before and during | 30.7 s; 303, 240 | 14.7 s; 374, 324 | 5 s: **missed** |
| one SQLite writer | 7.9/s | 22.7/s | |
| eight | 3.1/s | 14.2/s, no timeout | 100/s: **missed**; one writer alone is below it |
| eight with WAL | not run | 24.7/s, one timeout | |
| two WAL readers | not run | both work | met |
| `flock` | 45/s | 1,933/s | 5 times: met |
| `flock-fsync` | 29/s | 41/s | |
| `flock-slow-node`: rate; fewest and most grants | 18.3/s; 1, 44 | 11.4/s; 11, 22 | fair, at a lower rate |
| 1,000 jobs, in order and shuffled | 14.4 and 2.84 s | 5.23 and 1.23 s | 5 times: **missed**, 2.8 and 2.3 |

### OCFS2 and GFS2 (C)

docs/manual/peers.md has the run. The goal of 20 times is met against OCFS2 except for publish on LIO (16). GFS2 failed on both disks
with `ESTALE`. Against its earlier figures, 20 times and the lead in reads on LIO are **missed**.

## Commits fec8bc4 to 2710195

64 mounts on an otherwise idle 32-core AMD EPYC virtual machine; uid 65534, depth 6, a new, preallocated LUN in memory
for each run, and 10 s unless stated. A driver called `cluster up` and `bench` with the options of `bench/publish-limits`,
`peak-publish` and `lab-day`. 0.1.0 (6eb1039) ran under the same rig through `--node-binary`. Every run verified its data
and ended with a clean `fsck`, and none is left out. Deleted scenes are verified by sample, as are the tiles of `unlink`.

| series | commit | commit wait (commit-wait.md) | the vCPUs' wait for the host per round; of 0.1.0's rounds |
| --- | --- | --- | --- |
| A, alternated with 0.1.0 | fec8bc4 | the withdrawn policy | 222, 1, 3 s; 73, 197, 2 s |
| B, with single runs of 0.1.0 | 3019b78 | the withdrawn policy | 7, 21, 12 s; 3, 1, 1 s |
| C, not alternated | 2710195 | four rules, factor 4 | 121, 301, 542 s, beside 1,576, 1,482, 3,027 s of CPU time |

Brackets give a run's steal time, if 5% or more.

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

## Other figures of 0.1.0

`diskbound bench ingest --size 128M --threads 1` on flash wrote 6.14–6.15 GB/s and read 6.26–6.30 GB/s.
`bench/lab-day`, for 30 minutes at 95% of 400 GB with a node failing every minute, carried 554 tiles/s at a p99 of
91 ms beside 2.81 GB/s.

![Throughput against node count, and latency against load](../docs/manual/publish-curves.svg)

The plot is from `PREALLOCATE=2G DURATION=2 bench/publish-curves`, on the flash profile with 4 threads a node.

### Tree walks and gdal2tiles

`NODES=16 bench/tree-walk`, flash profile, 8 cores. Times are in seconds, with the in-memory FUSE
filesystem in parentheses.

| files | list | `stat` | remove |
| --- | --- | --- | --- |
| 40,000 in one directory, one thread | 0.12 (0.09) | 38 (8.7) | 52 (7.1) |
| a million tiles, 16 threads | 2.3 (1.1) | 233 (44) | 241 (22) |

`PREALLOCATE=2G bench/gdal2tiles`, on the flash profile, takes 1.50–1.56 times as long as on a local disk.
A tile takes 95 FUSE requests, 57 of them lookups, and the nodes share gdal2tiles' cores.

### Failures and contention

The figures of `bench/array-outage` and `bench/degraded` cover one run with reservations and one without,
while other work kept the machine's load average at 20 to 65.

| command | profile | situation | result |
| --- | --- | --- | --- |
| `bench/main-job` | flash, 400 TB on disk | 600 tiles/s and 100 MB/s of scenes offered; a node is killed, one is paused, and the LUN is away for 5 s | 597 tiles/s. While a node is down, the others' p99 is 47 ms and their maximum 84 ms. With the outage, p99 is 4.8 s. |
| `NODES=8 RATE=100 INGEST_RATE=10M bench/array-outage` | flash, 400 TB on disk, 8 nodes | the LUN is away for 60 s | All 8,000 tiles are verified, and no call fails. |
| `PARTS=dead-writer bench/degraded` | flash, 2 nodes | a program renames a dead node's unsynced file | An unrelated publish takes at most 0.06 s (one run, without reservations). |
| `PARTS=slow-node bench/degraded` | flash, 6 nodes | a node with 100 ms of latency shares a directory with 5 fast ones | In 40 s it publishes 25–27 tiles (34 alone), or creates and unlinks 39–44 files (60 alone). |
| `PARTS=appenders bench/degraded` | slow | all nodes append to one file | 1,176–1,179 appends in 60 s, without an error. The longest takes 3.8–4.1 s. |
| `PARTS=rejoins bench/degraded` | flash, 2 nodes | a node is evicted 200 times | Its memory grows by 7.4–10.0 KiB per rejoin over the second hundred, while its bounded cache of journals fills. |

### Overload, a full volume and size

| command | profile | result |
| --- | --- | --- |
| `PREALLOCATE=36G bench/heartbeats` | modest | Over 5 minutes of overload the LUN is 95% busy, heartbeat p99 is 4 ms, and the slowest node gets 0.99 of its share. Delays of 10 s evict nobody; 30 s give one eviction and a rejoin. One node alone writes 0.78 GB/s. |
| `bench/full-volume`, 8 cores | flash | On 16 GB, ten turnovers at 95% run at 0.95 of the rate at 50%, without `ENOSPC`. One node can write 99.9% of what `statfs` offers. |
| the same on 500 GB with `SPARSE=1` and 90% scenes | flash | 335 MB/s at 95% and 393 at 50%, bound by CPU. A 1 GB scene goes into the fragmented space at 0.42 GB/s. |
| `PARTS=allocation bench/scale`, synthetic bitmaps | flash | At 95% full, 400 TB without preallocated memory allocates tiles at 0.75 and scenes at 0.86 of the rate of 256 GB. |
| the same with `LARGE_SIZE=128T`, 8 cores | flash | The ratios are 1.02 and 1.06. |
| `bench/hot-directory`, 8 cores | flash | With 4 million entries, creates run at 1.15 and unlinks at 0.94 of their rate with 40,000. |
| `FILES=10000000 NODES=16 PARTS=files bench/scale`, 8 cores | flash | Latency is unchanged, a mount takes 0.06 s and a node peaks at 402 MiB. `fsck` checks 807,000 files/s in 87 MiB; extrapolated, a billion files on 400 TB take 21 minutes and 24 GB. |
| `PARTS=nodes PREALLOCATE=8G bench/scale` | flash | An idle node sends 2 commands/s. |
| `bench/empty-volume` | flash, 400 TB on disk | `mkfs` takes 0.35 s, a mount 0.04 s and `fsck` 0.16 s. |

## OCFS2 and GFS2 against 0.1.0

These results are for Diskbound 0.1.0. The host is an otherwise idle 32-core AMD EPYC virtual machine, on which the
filesystems ran in turn. The guests are emulated in software, so the rates say nothing about speed on
hardware, and the ratios may differ there. Rates are operations per second for the cluster.
Diskbound's have been a fifth lower with another host and build.

### `--disk memory`

Each cell is the range of three runs. GFS2's are of two, because one ended with `ESTALE` from `rename`.

| filesystem | publish | staged | create | read | unlink | publish p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Diskbound | 616–774 | 509–605 | 1,297–1,403 | 1,555–1,675 | 1,522–1,704 | 0.18–0.21 s |
| GFS2 | 48–52 | 24–27 | 67–100 | 660–793 | 47–52 | 6.6–12 s |
| OCFS2 | 9.8–12 | 15–17 | 4.2–6.2 | 99–105 | 26–31 | 14 s |
| Diskbound's median over GFS2's | 13 | 23 | 16 | 2.3 | 34 | |
| Diskbound's worst run over GFS2's best | 12 | 19 | 13 | 2.0 | 30 | |

The emulated CPU limits Diskbound: its guests were 1 to 2% idle during publish and 13 to 14% idle during
create. GFS2's were 91 to 94% idle during both.

Each filesystem reads and unlinks only the tiles that it published: 6,200 to 7,900 for Diskbound,
under 700 for GFS2 and under 180 for OCFS2. GFS2's read rates therefore come from about 1 s each.

### `--disk lio`

There is one run of each filesystem, so these figures are less certain. OCFS2's run was stopped at a
time limit after publish and read.

| filesystem | publish | staged | create | read | unlink | publish p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Diskbound | 150 | 134 | 361 | 421 | 243 | 1.2 s |
| GFS2 | 43 | 16 | 90 | 460 | 48 | 7.4 s |
| OCFS2 | 5.8 | | | 55 | | 22 s |
| Diskbound's rate over GFS2's | 3.5 | 8.2 | 4.0 | 0.91 | 5.1 | |

On this disk Diskbound's lead is smaller, and GFS2 reads faster. Diskbound coordinates through the LUN,
so it sends more commands to the emulated target than GFS2, whose locks use the network. Its guests were
48 to 65% idle, at 2,700 to 4,000 commands per second.

| SCSI commands per operation, heartbeats included | publish | staged | create | read | unlink |
| --- | --- | --- | --- | --- | --- |
| Diskbound | 26.8 | 25.1 | 8.0 | 6.3 | 13.5 |
| GFS2 | 9.7 | 10.7 | 1.1 | 4.8 | 5.6 |
| OCFS2 | 24.4 | | | 3.1 | |
