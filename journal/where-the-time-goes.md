# Where the time of the main job goes

At the lab's rate a publish waits for 12 commands in sequence, and each takes half as long again as on an idle LUN. At higher rates it waits
for its node's commit, and with many threads for the kernel's directory lock. On one machine, the nodes also wait for a CPU twice as long as they run.

## 64 mounts on one machine

`bench/time_breakdown.py build/diskbound` at 141cd39b, on an otherwise idle 32-core AMD EPYC virtual machine without steal time, with default settings and the modest profile.
Each load lasts 15 s, including the creation of its directories, and ends with `fsck`. The breakdown covers seconds 3 to 11. Three runs alternated with release 0.4.0.
A range covers all three, and a single figure is from the run with the median p50.

| | `lab` | `target` | `peak` | `peak-crowded` |
| --- | --- | --- | --- | --- |
| tiles/s | 555 | 2,831–2,971 | 9,301–10,421 | 6,577–6,721 |
| ingest (GB/s) | 2.98 | 2.77–2.88 | | |
| p50; p99 (ms) | 22–23; 67–76 | 67–103; 241–851 | 78–88; 326–359 | 128–135; 3,761–3,878 |
| 0.4.0: tiles/s | 555 | 2,882–2,964 | 10,057–10,427 | 6,519–6,629 |
| 0.4.0: p50; p99 (ms) | 22–23; 63 | 67–83; 212–483 | 77–80; 324–346 | 131–136; 3,777–3,793 |
| **limit** | 6 ms | 6 ms; 4,900 tiles/s | 13,300 tiles/s | 13,300 tiles/s |
| **mean publish (ms)** | 20.2 | 82.9 | 97.5 | 553 |
| computing, or waiting for a CPU | 4.3 | 2.8 | 2.6 | 2.8 |
| waiting for the kernel's directory lock | 0.0 | 3.2 | 19.2 | 411 |
| waiting for the node: create, with its path | 7.7 | 30.3 | 29.9 | 57.8 |
| `fsync` | 2.7 | 19.5 | 17.2 | 32.6 |
| rename, with its paths | 4.7 | 24.7 | 25.5 | 44.6 |
| other calls | 0.7 | 2.3 | 3.2 | 4.3 |
| mean read; CAW, as the node sees them (ms) | 1.5; 1.5 | 3.3; 3.1 | 3.5; 3.0 | 6.5; 4.7 |
| reads; CAWs per file | 33; 8.1 | 29; 4.1 | 13; 1.5 | 15; 2.7 |
| LOOKUP and GETATTR requests per file | 68 | 71 | 46 | 46 |
| the LUN's link; its CAW unit (% busy) | 87; 26 | 89; 58 | 15; 77 | 11; 90 |
| event loops, per file: on a CPU; in a run queue (ms) | 32; 21 | 6.1; 14.6 | 2.1; 3.8 | 3.1; 5.1 |
| the machine idle (%) | 14 | 0 | 0 | 0 |
| files in the 8 s: median node; tenth percentile; last | 81; 80; 80 | 382; 380; 357 | 1,305; 1,019; 773 | 920; 861; 764 |

- **The limits.** Three commits of two round trips take 6 ms. The link carries 3.5 GB/s, of which ingest takes 3. The LUN executes 20,000 CAWs a second, and a tile of `peak` takes 1.5.
- **The states** are samples of the publishers' `wchan` and `syscall` in `/proc`, and the run queue times are from `schedstat`. The counts per file include its reading and deletion, the scenes and the heartbeats.
  The event loops' CPU time includes polling, which is most of it in `lab`.
- **The last nodes.** In the open loops every node does the same work, and none falls behind by more than 9%. In `peak` the last one is 27 to 41% behind the median.
  All have the same path to the LUN; whether the scheduler or hot directories cause that was not measured.
- The loss of 22% at `peak` in [the earlier comparison](costs-of-the-fixes-after-0.4.0.md) did not repeat. That machine ran Linux 6.18, and its runs lasted 8 s.

### Inside the node

These are from instrumented builds of the same source. The real mounts ran beside compilers, so their counts are good and their times too high.

| question | method | result |
| --- | --- | --- |
| What does a publish of `lab` wait for? | a trace of each command, through 64 mounts | 9; 11; 15; 35 commands in sequence at p10; p50; p90; p99. The mean is 12.1: missing directories 0.9, the walk of the create 2.8, the create 3.0, `fsync` 2.1, the walk of the rename 1.2, the rename 2.1. |
| Why are the slowest 2% slow? | the same | They take 33 commands. 20 of those create their directories, or walk through directories that the node has never seen. |
| Why did 1 ms more per command add 19 ms? | the same | The chain stays at 11.5 commands. The wait for other commits to share a CAW grows from 2.8 to 10.5 ms, because the node takes the higher latency for a queue. |
| Does a publish wait in admission control? | `lab_load`, in virtual time | Never, in 653,000 commands. Only ingest does: 2.7 ms per command in `lab`, 54 ms in `target`, and 77 ms in `lab` with 2 ms of jitter. |
| Does it wait in the LUN's queue? | the same | For 0.4 ms of each round trip in `lab`, and 1.1 ms in `target`. |
| Why do more threads take more CAWs? | the same | A journal lists at most 56 deferred intents. With 64 threads, 5,400 further ones a second are refused, while their callers queue for the directory lock. Hardly any expire, which was the guess. |
| Where does the CPU time of `peak` go? | `perf record -a -e cpu-clock` | Event loops 77% (45 of them in the kernel), the nodes' other threads 4%, the load generator 12%, the disk server 6%. Reads of `/proc` for permission checks take 11%, and polling over 8%. |

## 64 machines

Release 0.4.0 with reservations, on 64 virtual machines of two cores, and a disk server of eight with its LUN in memory. An idle read took 1.5 to 1.9 ms.
That network carried 0.52 GB/s of writes, so there was no ingest. Each phase handled 128,000 tiles, six directories deep, in 1,023 directories with a Zipf distribution.
Peers read or deleted all of them, and `fsck --verify-data` was clean.

| phase | threads per host | half; 90%; all hosts finished (s) | limit (s) | a tile: p50; p99 (ms) | CPU: busy; stolen; idle (%) |
| --- | --- | --- | --- | --- | --- |
| publish, two runs | 16 | 19.5; 23.3; 35.4 and 23.8; 28.7; 43.0 | 9.0 | 117; 689 and 146; 846 | 24; 12; 64 |
| publish | 64 | 33.4; 37.3; 55.0 | 9.0 | 232; 8,792 | 18; 10; 72 |
| read | 16 | 6.7; 8.6; 10.9 | 7 | 47; 185 | 27; 11; 62 |
| delete, two runs | 16 | 7.0; 13.3; 17.5 and 8.9; 11.6; 20.5 | 2 | 37; 381 and 48; 405 | 21; 15; 63 |

The limits follow from the highest rates of that server: 0.52 GB/s written, 0.7 GB/s read, and 143,000 commands a second. The tail of a publishing phase is 12 to 18 s.
Its hosts had the same work as the others, but their reads took 12 to 15 ms instead of 4 to 6, while the LUN was almost idle.

## Conclusions

1. Hosts with their own CPUs are two thirds idle, so the waits come first: the commands in sequence, the wait for shared commits, and the limit on deferred intents.
2. Both the commit wait and admission control take a long or uneven latency for a queue.
3. On one machine, `target` and `peak` also need less CPU time per request.
