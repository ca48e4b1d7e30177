# The main job in 0.4.0: figures and missed targets

## Through 64 mounts

64 mounts with default settings, a 48 GB LUN in memory with the modest profile, and the load generator shared a 32-core AMD EPYC virtual machine that ran nothing
else. The callers were unprivileged and six directories deep. Data was verified, and `fsck` was clean. Each range covers three runs, which alternated between release 0.3.2 and commit 10f9a6c8.
`bench/tile-life` has the loads. Peak ran for 10 s, and the others for 15 s, including the start.

| load | figure | 0.3.2 | 10f9a6c8 | target |
| --- | --- | --- | --- | --- |
| peak: publishes only | tiles/s | 5,809 to 5,976 | 10,729 to 10,937 | 13,000: missed |
| | CAWs; reads per tile | 3.2; 94 | 1.5; 15 | |
| lab: 556 tiles/s, each read and deleted, and 3 GB/s | p99 | 176 to 181 ms | 61 to 63 ms | 40 ms: missed |
| | GB/s | 2.96 to 2.97 | 2.98 to 2.99 | |
| | CAWs; reads per tile | 12.7; 171 | 9.5; 39 | |
| target: the same with 3,000 tiles/s | tiles/s | 2,154 to 2,215 | 2,946 to 2,979 | 3,000: missed by 1 to 2% |
| | GB/s | 2.67 to 2.79 | 2.88 to 2.89 | 3: missed |
| | p99 | 5.2 to 5.8 s | 176 to 197 ms | 100 ms: missed |
| | CAWs; reads per tile | 7.1; 153 | 4.7 to 4.8; 30 | |

**The one machine's CPU is the likely limit.** It was 6 to 7% idle in peak, 8 to 9% in target and 19 to 21% in lab, and two thirds of all time was in the kernel. Peak used 16,400 of the LUN's
20,000 CAWs/s, so its roofline is 13,300 tiles/s. In virtual time, where nodes take no CPU, lab has a p99 of 25 ms and target of 73 ms, both at their full rates.

## With early directory times

Commit e2f30044 has [that change](early-directory-times.md), ACLs and snapshots, of which none was taken. The machine and method are those above. Only the first three loads alternated with 0.3.2.

| load | figure | 0.3.2 | e2f30044 | target |
| --- | --- | --- | --- | --- |
| peak, 10 s | tiles/s | 5,577; 5,871; 5,901 | 10,020; 10,986; 9,935 | 13,000: missed |
| lab, 15 s | p99, ms | 181; 174; 177 | 59; 61; 63 | |
| target, 15 s | tiles/s | 2,174; 2,176; 2,139 | 2,929; 2,961; 2,966 | 3,000: missed |
| | p99, ms | 5,700; 5,612; 5,992 | 389; 169; 194 | 100: missed |
| lab, 60 s | p99, ms | | 42; 37; 38 | 40: missed in one run |
| lab on slow, 60 s | p99, ms | | 133; 140; 142 | 150: met |
| peak on flash, 10 s | tiles/s | | 11,113; 11,264; 14,628 | 20,000: missed |

Before that change, one run of the lab's load on slow had 162 ms in 60 s, on another machine of the same type. The 15 s figures have not moved: there the p99 is set by the first half second, in which all nodes
create the same six levels of directories. Two of the peaks are 7% under those of 10f9a6c8. The host withheld more CPU time in those two runs, but the two commits were not alternated, so a cost of the new features is not excluded.

The peak's roofline is close to its target: in virtual time, its first 3 s carry 12,450 to 12,600 tiles/s with 99% of the CAW rate. [cpu-per-tile.md](cpu-per-tile.md) bounds the remaining CPU savings.
The PGO profile still predates path walks, and was recorded as root. `bench/train-profile` now has the lab's load, but has not been run since. Flash with read leases was not measured.

## In virtual time

Single runs of `lab_load` at 10f9a6c8, with 64 nodes and `--scene-mb 65.02 --read-tiles --old-tiles unlink --cold-directories --scratch-rate 50`. Each offers 3,000 MB/s.

| load | options | result |
| --- | --- | --- |
| 1,500 tiles/s on limited, 60 s | `--profile limited --tile-rate 1500 --threads 6 --scene-threads 6 --warmup 10` | All tiles, and 3,010 MB/s. The p99 falls from 154 to 71 ms as the nodes learn the directories. The command rate is 98 to 100% used, so this is the limit. |
| The lab's load on slow, 400 GB aged to 95%, after a stall of 8 s | `--profile slow --threads 16 --scene-threads 16 --stall 8` | The backlog drains at 3,264 to 3,276 MB/s for 80 s, with the link 99% busy and a constant 12.1 CAWs per tile. The p99 is 163 to 179 ms meanwhile. |
| The lab's load on 2 TB at 95%, a node killed each minute, 10 minutes (commit d68a5096) | `--kill-period 60 --threads 6 --scene-threads 4`, on the image of `--fill 95 --aged 4 --aging-mb 6000` | In each 30 s: 556 tiles/s, at least 2,998 MB/s, and a p99 under 30 ms. |

`lab_load` cannot pause a node, and only 4% of that 2 TB volume is aged.

## The release's figures

[The manual](../docs/manual/performance.md) has the figures. They come from several machines of one type, and these commits: 935f9984 for `lab`, `target` and `peak` on A, d9386162 for the rest on A, c6c19a26 on B, d8260737 for the commands,
checks, backup and 256 mounts, and c67e931a for the other loads. All but the first precede the reuse of freed regions. A snapshot and a quota cost the peak nothing that three runs can show.
B's lower figures come from the machine: in alternating runs on a quiet one, d9386162 peaked at 11,179 to 11,678 tiles/s and 935f9984 at 11,073 to 11,575, and `target`'s p99
fell from 111 to 139 ms to 98 to 110. Alternating with 0.3.2, d9386162 had 10,620 to 11,562 tiles/s, and 116 to 175 ms.

| missed target | result | bottleneck and roofline |
| --- | --- | --- |
| `target`: p99 under 100 ms | 98, 104 and 110 ms on A; 0.7 to 15 s on B | The machine's CPU is 2% idle. Virtual time gives 73 ms. At 5.4 CAWs per tile, the LUN allows 3,700 tiles/s, so the link's 4,900 need fewer CAWs too. |
| `peak`: 13,000 tiles/s | 11,073 to 11,575 on A | The CPU is 6% idle, and over two thirds of the time is in the kernel. The CAW rate allows 13,300, and the client library reaches its own such limit. |
| `flash`: 20,000 tiles/s; 37,000 with read leases | 12,322 to 13,688 on A; no more with read leases on B | The CPU. Read leases save no command of a publish: both take 14 reads. |
| 20 times the better peer's publish rate | 6.4 times GFS2 at c6c19a26; 0.2.0 had 12 | The guests' emulated CPU is 95% busy. A publish takes 48 ms of it, against 26 in 0.2.0, and 20 times GFS2 needs 16. The guests were not profiled. |
| 1,500 tiles/s on `limited` | 1,424 to 1,472 in 30 s, including the start | Virtual time uses 98 to 100% of the command rate at this load, so a backlog from the start hardly drains. |
| a log beside a follower at 90% of its rate | 72 to 98%; ingest 76 to 98% | Not profiled. Ingest kept 92 to 98% in the two runs on a quiet host. |
| one stream at 2.5 GB/s | 1.5 to 1.7 written, 0.6 to 0.7 read | See [real-programs.md](real-programs.md#missed-targets). |
| `remove-tree` frees 50,000 files/s | 4,000 | The grace periods and the paced release of [tree-removal.md](tree-removal.md). It uses 2% of the CAW rate. Its p99 rose by 0 to 39% in two runs, and sixfold in the third, in which the host withheld the most CPU time. |
| `send` 10,000 and `receive` 5,000 tiles/s | 6,400 to 8,000; 4,400 to 5,400 | Not profiled. The link would allow about 100,000, and the CAW rate about 15,000 in. |

One run of `crowded` fell to 1.93 GB/s with 19% of steal time; the other two kept 2.9 GB/s. A limit of the benchmark's own run time ended `bench/scan` before its
10,000 directories had a result.
