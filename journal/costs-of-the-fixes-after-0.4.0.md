# Costs of the fixes after release 0.4.0

The fixes cost 22% of the peak publishing rate, and the machine no longer sustains 3,000 tiles/s beside the ingest. The lab's load keeps its rates.
Appending beside a peer's reader is 85 to 390 times slower, a counter under `flock` three times, and `send` of small files twice.
Nothing was bisected or profiled, so **every attribution below is inferred**.

## Method

The commits are 73d72e92 (release 0.4.0) and 93b18b8f, called "current" here. Later commits were not measured. Each was built with
`scripts/install-dependencies && make`, and also supplied its own disk server and load generator. Three rounds alternated between them, with 0.4.0 first,
on one otherwise idle 32-core AMD EPYC virtual machine with Linux 6.18. All runs had default settings and the modest profile.

```sh
DURATION=15 bench/tile-life build/diskbound lab target peak
bench/shared_files.py build/diskbound --loads counter counter_with_open \
  log_beside_nothing log_beside_idle log_beside_tail ingest_beside_tail
PARTS=tiles bench/backup                                    # round 1
PARTS=removal FILES=64000 DURATION=6 bench/administration   # rounds 2 and 3
```

The first command's loads ran from a variant of that script, which also prints the median and runs `peak` for 8 s instead of 10.
Every script verified its data and exited with 0. All but `shared_files.py` end with `fsck`. The tables list the runs in order.

## Publishing

Steal is the share of the CPU time that the host withheld.

| part | figure | 0.4.0 | current |
| --- | --- | --- | --- |
| `lab` | tiles/s | 555; 555; 555 | 555; 555; 555 |
| | GB/s | 2.98; 2.98; 2.98 | 2.98; 2.98; 2.94 |
| | p50 (ms) | 22; 24; 22 | 24; 27; 32 |
| | p99 (ms) | 64; 61; 61 | 69; 84; 202 |
| | CAWs per tile | 9.5; 9.5; 9.5 | 9.6; 9.5; 9.4 |
| | reads per tile | 40; 40; 40 | 40; 40; 41 |
| | CPU busy (%) | 80; 79; 80 | 81; 80; 75 |
| | steal (%) | 0; 3; 0 | 1; 3; 11 |
| `target` | tiles/s | 2,965; 2,869; 2,973 | 2,661; 2,707; 2,670 |
| | GB/s | 2.87; 2.81; 2.89 | 2.60; 2.59; 2.53 |
| | p50 (ms) | 62; 105; 46 | 185; 241; 293 |
| | p99 (ms) | 206; 646; 143 | 1,556; 1,448; 1,639 |
| | CAWs per tile | 4.6; 4.2; 4.9 | 4.1; 4.0; 4.0 |
| | reads per tile | 30; 31; 30 | 31; 32; 32 |
| | CPU busy (%) | 91; 90; 92 | 90; 90; 89 |
| | steal (%) | 0; 2; 0 | 0; 0; 1 |
| `peak` | tiles/s | 9,878; 8,964; 10,803 | 7,661; 7,408; 7,673 |
| | p50 (ms) | 81; 91; 74 | 110; 114; 109 |
| | p99 (ms) | 343; 359; 308 | 389; 408; 400 |
| | CAWs per tile | 1.5; 1.6; 1.5 | 1.6; 1.6; 1.6 |
| | reads per tile | 15; 15; 15 | 16; 16; 16 |
| | CPU busy (%) | 92; 90; 92 | 91; 91; 91 |
| | steal (%) | 0; 1; 0 | 0; 1; 0 |

The medians of `peak` and `target` fell by 22% and 10%, and the ranges do not overlap. Steal does not explain that. The CPU is equally busy and
the LUN's commands are nearly the same, so a tile of `peak` takes about 28% more CPU time. There are two probable causes, whose shares are unknown:

- **An outdated optimization profile.** `cmake/profile.tar.xz` is still that of 0.4.0, and a function that has changed since is compiled without its counts.
  The whole profile [saves 14 to 21%](../docs/internals/benchmarks.md#profile-guided-optimization) of a node's CPU time.
- **More work per request.** `CallTracker::IsInPermissionCheck` reads `/proc/TID/stack` since d1f2dd6a, and the publishers' paths are six directories deep.

The latency of `lab` is higher in each round. The run with 202 ms had 11% of steal, so only the first two rounds are comparable.

## Shared files

| load | unit | 0.4.0 | current |
| --- | --- | --- | --- |
| `log_beside_nothing` | lines/s | 30,485; 29,808; 32,312 | 27,473; 33,228; 31,578 |
| `log_beside_idle` | lines/s | 27,785; 31,244; 30,170 | 79; 78; 78 |
| `log_beside_tail` | lines/s | 21,514; 22,077; 26,781 | 76; 77; 75 |
| `ingest_beside_tail` | MB/s | 795; 975; 968 | 11.2; 11.4; 10.9 |
| `counter` | updates/s | 199; 195; 201 | 65; 66; 67 |
| | CAWs each | 1.7; 1.6; 1.6 | 8.6; 8.5; 8.4 |
| `counter_with_open` | updates/s | 37; 36; 38 | 37; 36; 37 |
| | CAWs each | 17.3; 17.3; 16.8 | 17.3; 17.1; 17.1 |

- Since 79c504e1, a reader suspends its size only with `size_suspension=on`. Otherwise each extending write commits and waits for that reader.
  A write takes 12 to 13 ms at either size, which fits that cause.
- Since eae4af40, a lock delegation requires a read lease (bug 2431), which is off by default. The fivefold CAWs of `counter` fit that cause.

Neither option was measured.

## Backup

30,000 files of 32 kB. The three figures are the repetitions within one run of the script, so they did not alternate between the commits.

| figure | 0.4.0 | current |
| --- | --- | --- |
| `send` (files/s) | 9,709; 10,309; 10,526 | 5,348; 5,329; 4,959 |
| its memory (MB) | 156; 160; 153 | 131; 134; 129 |
| `receive` (files/s) | 5,376; 5,587; 5,671 | 4,747; 4,545; 4,552 |
| its memory (MB) | 379; 377; 366 | 384; 383; 383 |
| `send` of one changed file (s) | 1.2 | 0.19 |
| its memory (MB) | 22 | 24 |

- `receive` lost 19%, probably to [the check of its result](checked-receive.md).
- `send` lost 48%, and **the cause is unknown**. It now decodes each header (5f4effee), and each ioctl checks its caller's authority (4cd0bf75).
  The manual of 0.4.0 gave 6,400 to 8,000 files/s from other runs, so this rate also varies with the conditions.
- The single samples of the incremental `send` show no change: 0.4.0 has taken 0.2 s in other runs.

## Tree removal

64,000 tiles in 64 directories, on 64 nodes. The manual's 256,000 tiles were not repeated, and the rates of the two sizes are not comparable,
because the time includes fixed grace periods.

| figure | 0.4.0 | current |
| --- | --- | --- |
| `remove-tree` returns (ms) | 554; 575 | 585; 583 |
| until 95% of the space is free (s) | 25.2; 25.2 | 19.0; 19.0 |
| files/s in that time | 2,400; 2,400 | 3,200; 3,200 |
| CAWs per file, with heartbeats | 0.12; 0.10 | 0.13; 0.15 |
| `remove-tree` returns beside `lab` (ms) | 566; 608 | 569; 600 |
| p99 of `lab` in its seconds 3 and 4 (ms) | 44; 132 | 45; 57 |
| the same in seconds 5 and 6 (ms) | 49; 152 | 61; 102 |
| its ingest (GB/s) | 2.90; 2.76 | 2.94; 2.84 |

The gain of 6 s is probably that of [the removed grace period per level](removal-progress.md) (d02d54e8). The load of 6 s is too short to show
what the freeing costs `lab`.

## Next steps

1. Run `bench/train-profile`, and repeat `peak` and `target`. Profile a node under `peak` if a loss remains.
2. Bisect the rate of `send`.
3. Repeat the 60 s runs, `bench/programs` and the other figures of 0.4.0 in [the manual](../docs/manual/performance.md).
