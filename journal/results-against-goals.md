# Results against the goals

The individual runs behind docs/manual/performance.md as of commit 3cc2a31, and the goals that they were
compared with. The machine is a 32-core AMD EPYC virtual machine, with the LUN in memory. It shares its
host; runs marked † lost a large share of their CPU time to other tenants.

## The lab's day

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

## Peak rates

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

## gdal2tiles

`PREALLOCATE=2G bench/gdal2tiles` on 64 nodes took 1.50, 1.56 and 1.53 times as long as on a local disk.
The goal is 1.25. A tile takes 95 FUSE requests, 57 of them lookups, and the nodes share gdal2tiles' cores.

## Overload, a full volume and size

One run each; `journal/failures-at-scale.md` has the details, and each failure with its defence removed.

| command | result |
| --- | --- |
| `bench/full-volume`, 8 cores | On 16 GB, ten turnovers at 95% run at 0.95 of the rate at 50%, without ENOSPC. One node can write 99.9% of what `statfs` offers. |
| the same on 500 GB with `SPARSE=1` and 90% scenes | 335 MB/s at 95% and 393 at 50%, bound by CPU. That is 0.85, and misses the goal of 0.9. A 1 GB scene goes into the fragmented space at 0.42 GB/s. |
| `PARTS=allocation bench/scale`, synthetic bitmaps | At 95% full, 400 TB allocates tiles at 0.75 and scenes at 0.86 of the rate of 256 GB, and misses the goal of 0.9; its memory was not preallocated. With `LARGE_SIZE=128T` on 8 cores the ratios are 1.02 and 1.06. |
| `FILES=10000000 NODES=16 PARTS=files bench/scale`, 8 cores | Latency is unchanged, a mount takes 0.06 s and a node peaks at 402 MiB. `fsck` checks 807,000 files/s in 87 MiB; extrapolated, a billion files on 400 TB take 21 minutes and 24 GB. With 20 million files, commit 04221cd peaked at 520 MiB, above the goal of 512. |
