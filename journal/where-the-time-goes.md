# Where the time of the main job goes

At the lab's rate a publish waits for 12 commands in sequence, and each takes half as long again as on an idle LUN. At higher rates it waits
for its node's commit, and with many threads for the kernel's directory lock. On one machine, the nodes also wait for a CPU twice as long as they run.
[A later section](#after-the-changes) has the results of the changes that followed. Most of their targets are missed.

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

## After the changes

Both measurements are of e63d4e76. That precedes the fix of [bug 3301](bug-3301-intent-before-tree-node.md), which adds a round trip per level of the extent tree to a commit.

### Against the targets

Three runs alternated with release 0.4.0 (73d72e92) on a 32-core AMD EPYC virtual machine with Linux 6.18 and no steal time. The data verified, and `fsck` was clean.
Both versions had the disk server and the load generator of e63d4e76, through `cluster up --node-binary`. The peaks ran for 8 s, and the other loads for 15 s.
The `lab-` parts add a rule of `diskbound fault` to `lab`: `--kind read --jitter 8ms` for slow reads, `--jitter 2ms` for jitter, and `--initiator node-N --jitter 6ms` on every eighth node for unequal paths.
A target is met if it holds in every run.

| part | figure | 0.4.0 | e63d4e76 | target | verdict |
| --- | --- | --- | --- | --- | --- |
| `lab` | p50 (ms) | 21; 21; 21 | 19; 19; 19 | 12 | missed |
| | p99 (ms) | 50; 50; 51 | 40; 40; 39 | 35 | missed |
| | GB/s | 2.99; 2.99; 2.99 | 2.99; 2.99; 2.99 | | |
| `lab-slow-reads` | p50 (ms) | 51; 51; 51 | 46; 46; 46 | | |
| | p99 (ms) | 201; 242; 220 | 205; 172; 193 | 100 | missed |
| | GB/s | 2.98; 2.98; 2.98 | 2.98; 2.98; 2.98 | | |
| `lab-jitter` | p50 (ms) | 37; 37; 36 | 35; 34; 35 | | |
| | p99 (ms) | 90; 90; 117 | 80; 89; 88 | 70 | missed |
| | GB/s | 2.83; 2.86; 2.86 | 2.98; 2.98; 2.98 | 2.95 | **met** |
| `lab-unequal` | p50 (ms) | 22; 22; 22 | 21; 21; 20 | | |
| | p99 (ms) | 123; 118; 119 | 85; 85; 84 | 80 | missed |
| | GB/s | 2.83; 2.83; 2.83 | 2.99; 2.99; 2.99 | 2.95 | **met** |
| `target` | tiles/s | 2,980; 2,981; 2,986 | 2,981; 2,984; 2,981 | | |
| | p50 (ms) | 41; 40; 39 | 40; 37; 37 | | |
| | p99 (ms) | 111; 103; 92 | 98; 89; 83 | under 100 | **met** |
| | GB/s | 2.90; 2.91; 2.91 | 2.90; 2.91; 2.91 | 2.95 | missed |
| `peak` | tiles/s | 10,125; 10,812; 10,798 | 10,316; 11,041; 11,477 | 13,000 | missed |
| | p50 (ms) | 78; 71; 73 | 75; 69; 68 | | |
| | p99 (ms) | 377; 345; 348 | 395; 367; 329 | | |
| `peak-crowded` | tiles/s | 6,247; 6,304; 6,447 | 9,377; 9,809; 9,750 | | |
| | share of `peak` (%) | 62; 58; 60 | 91; 89; 85 | 90 | missed in two runs |
| | p50 (ms) | 183; 175; 165 | 201; 197; 201 | | |
| | p99 (ms) | 3,701; 3,792; 3,604 | 2,354; 2,298; 2,223 | | |

| per operation: CAWs; reads | `lab` | `target` | `peak` | `peak-crowded` |
| --- | --- | --- | --- | --- |
| 0.4.0 | 9.5; 39 | 5.1–5.3; 29 | 1.5; 15 | 2.8; 20 |
| e63d4e76 | 10.1; 35 | 5.2–5.3; 26 | 1.5; 11–12 | 1.6; 13 |

The four `lab` loads carried 553 to 555 tiles/s. The gain at `peak` is within the range between runs, and the p50 of `peak-crowded` is worse.

**Most of the gain at `target` is not the nodes'.** The targets were set when 0.4.0 had a p99 of 187 to 245 ms there, and 63 to 69 ms in `lab`. The same nodes now have 92 to 111 and 50 to 51 ms.
The machine differs, and [the load generator's readers keep to one node](cpu-after-0.4.0.md#threads-that-visit-every-mount). Those two causes were not separated.

### The table again

`bench/time_breakdown.py build/diskbound`, three times, on another such machine. **Its host withheld up to 14% of the CPU time**, and no run of 0.4.0 alternated with these.
So the counts and shares are comparable with the first table's, and the times are not. A range covers all three runs, and a single figure is from the run with the median p50.

| | `lab` | `target` | `peak` | `peak-crowded` |
| --- | --- | --- | --- | --- |
| steal time in each run (%) | 14; 7; 4 | 5; 8; 1 | 2; 2; 1 | 0; 4; 8 |
| tiles/s in each run | 546; 555; 545 | 2,781; 2,681; 2,924 | 9,075; 8,682; 8,445 | 9,311; 7,311; 6,644 |
| p99 in each run (ms) | 176; 55; 226 | 1,414; 1,753; 228 | 380; 407; 436 | 2,848; 3,326; 3,330 |
| p50 (ms) | 25–30 | 60–308 | 90–95 | 152–263 |
| ingest (GB/s) | 2.86–2.94 | 2.66–2.86 | | |
| **mean publish (ms)** | 21.2 | 101 | 112 | 517 |
| computing, or waiting for a CPU | 5.5 | 3.8 | 3.8 | 4.4 |
| waiting for the kernel's directory lock | 0.0 | 5.3 | 14.5 | 34.1 |
| waiting for the node: create, with its path and its admission | 6.8 | 36.7 | 39.2 | 392 |
| `fsync` | 3.2 | 22.4 | 20.5 | 33.0 |
| rename, with its paths | 4.7 | 29.5 | 30.2 | 45.0 |
| other calls | 1.0 | 2.8 | 4.2 | 8.9 |
| mean read; CAW, as the node sees them (ms) | 1.7; 1.6 | 4.2; 3.7 | 3.9; 3.6 | 7.3; 4.5 |
| reads; CAWs per file | 29; 8.4 | 26; 3.9 | 10; 1.5 | 11; 1.4 |
| LOOKUP and GETATTR requests per file | 68 | 70 | 46 | 46 |
| the LUN's link; its CAW unit (% busy) | 85; 26 | 86; 55 | 12; 65 | 10; 54 |
| event loops, per file: on a CPU; in a run queue (ms) | 31; 26 | 6.3; 14.4 | 2.3; 4.5 | 2.5; 5.0 |
| the machine idle (%) | 13 | 1 | 1 | 1 |
| files in the 8 s: median node; tenth percentile; last | 81; 80; 80 | 375; 354; 339 | 1,158; 989; 913 | 941; 822; 718 |

- A crowded publish spends 7% of its time at the directory lock instead of 74%. It waits for its admission instead, and takes no more CAWs than one of `peak`.
- A file takes three or four reads fewer. The FUSE requests are unchanged, and beyond the lab's rate the event loops still wait for a CPU twice as long as they run.
- `target` has no spare CPU time: on this machine it missed its p99 in every run, and with 5% of steal time it built up a backlog.

### What stands in the way

| missed target | obstacle | attempts and evidence |
| --- | --- | --- |
| `lab`: 12 and 35 ms | The protocol's floor is eight round trips, not six, because the kernel looks the names up first. A command beside ingest takes about 1.5 ms, so those alone take 12 ms. About 50 FUSE requests are serial too. The p99 consists of the tiles that create or first visit their directories. | [Round trips of a publish](publish-round-trips.md#what-stands-in-the-way) |
| `lab-slow-reads`: 100 ms | The slowest tiles read directories in sequence, at 5 ms each on average. Even in virtual time and without ingest, the p99 is 118 ms, of which 70 pass in the failed `open` and in `mkdir`. | [the same](publish-round-trips.md#what-stands-in-the-way) |
| `lab-jitter`: 70 ms; `lab-unequal`: 80 ms | Virtual time gives 49 and 66 ms after a warmup, and 25 ms without jitter, where the mounts have 40. So the probable cause is that of `lab`, with longer commands. These two loads were not traced through mounts. | [Uneven latency](uneven-latency.md#result) |
| `target`: 2.95 GB/s | The rate divides 15 s of work by the time until the last scene ends, so 2.90 GB/s corresponds to a delay of 0.5 s. In virtual time a scene takes 0.45 s there, because it yields the link to tiles. A higher tile rate was not tried, since the CPU is already 90% busy. | [Uneven latency](uneven-latency.md#problem) |
| `peak`: 13,000 tiles/s | The 32 cores are 91 to 92% busy, while 1.5 CAWs per tile take 77 to 86% of the LUN's limit. Most of the kernel's part is the context switches of over 50 FUSE requests per tile. Virtual time, without CPU time, gives 13,800. | [CPU time](cpu-after-0.4.0.md#what-stands-in-the-way) |
| `peak-crowded`: 90% | The first 2 s and the final backlog at the busiest directories weigh much in 8 s. In earlier runs, the time between them had 93 to 98%. | [Admission of creates](create-admission.md#on-64-mounts) |

The other three targets were not measured again here:

| target | result | obstacle |
| --- | --- | --- |
| SCSI: 10% more round trips | Missed: 65% more on the model of an array. | Only a check after a commit shows that it has reached this LUN, which sets a floor of 31% ([bug 1524](bug-1524-identity-checks-double-latency.md#the-target-of-10-is-missed)). |
| an extending write beside a peer: four round trips | Missed: 4.0 to 4.6 in virtual time, and 5.5 with 31 peers, instead of 11.5 to 13.8. Since bug 3301, an append of 10,000 bytes takes 5.2. | The commit takes two, and the slowest peer's poll and receipt follow ([size pushes](cheap-size-pushes.md#what-stands-in-the-way)). |
| a quota and snapshots: under 5% | In virtual time, a quota adds 2.3% of commands. Missed if all deleted tiles outlive a snapshot, which adds about 12%. Not measured through mounts. | A retained tile's inode is read about seven times ([quotas and snapshots](cost-of-quota-and-snapshots.md#what-remains)). |

## The cost of the fixes up to a32ad222

The 69 commits from f502a18a to a32ad222 have no cost that three runs can separate from the noise. The median of `peak` is 1.9% lower, while its runs differ by 10%.
The p50 of `lab` is 1 to 2 ms higher in each round, but so is the steal time in two of them, by one percentage point. A single publish takes the same commands.

Each commit was built with `scripts/install-dependencies && make`, from the same optimization profile, and supplied its own disk server and load generator.
Three rounds alternated between them, with f502a18a first and without a warmup, on an otherwise idle 32-core AMD EPYC virtual machine with Linux 6.18.
The loads had 64 mounts, default settings and the modest profile. The data verified, and `fsck` was clean after each load.

```sh
DURATION=15 bench/tile-life build/diskbound lab target peak
bench/command_costs/measure_costs.py build/diskbound --pattern publish
```

The first command's loads ran from a variant of that script, which also prints the median and runs `peak` for 8 s instead of 10. The table lists the runs in order.

| part | figure | f502a18a | a32ad222 |
| --- | --- | --- | --- |
| `lab` | tiles/s | 555; 555; 555 | 555; 555; 555 |
| | GB/s | 2.99; 2.98; 2.97 | 2.98; 2.98; 2.98 |
| | p50 (ms) | 20; 20; 22 | 21; 22; 23 |
| | p99 (ms) | 45; 43; 45 | 44; 45; 49 |
| | CAWs per operation | 10.1; 10.1; 10.1 | 10.1; 10.0; 10.1 |
| | reads per operation | 35; 35; 35 | 35; 35; 35 |
| | CPU busy (%) | 76; 76; 76 | 76; 77; 75 |
| | steal (%) | 0; 0; 2 | 0; 1; 3 |
| `target` | tiles/s | 2,972; 2,973; 2,947 | 2,979; 2,959; 2,977 |
| | GB/s | 2.89; 2.90; 2.89 | 2.90; 2.89; 2.90 |
| | p50 (ms) | 47; 46; 56 | 44; 59; 41 |
| | p99 (ms) | 149; 145; 177 | 143; 231; 110 |
| | CAWs per operation | 5.0; 5.0; 4.8 | 5.0; 4.7; 5.2 |
| | reads per operation | 26; 26; 26 | 26; 26; 26 |
| | CPU busy (%) | 90; 90; 89 | 90; 90; 90 |
| | steal (%) | 0; 0; 1 | 0; 1; 0 |
| `peak` | tiles/s | 9,788; 9,654; 8,923 | 9,475; 8,798; 9,655 |
| | p50 (ms) | 83; 83; 90 | 85; 92; 83 |
| | p99 (ms) | 360; 392; 412 | 375; 412; 367 |
| | CAWs per operation | 1.5; 1.5; 1.6 | 1.5; 1.6; 1.5 |
| | reads per operation | 12; 12; 12 | 12; 12; 12 |
| | CPU busy (%) | 91; 92; 90 | 91; 90; 91 |
| | steal (%) | 0; 0; 1 | 0; 0; 0 |
| a single publish | round trips | 10.3; 10.3; 10.3 | 10.3; 10.3; 10.2 |
| | reads; writes; CAWs, in every run | 7.7; 4.1; 4.0 | 7.7; 4.1; 4.0 |

Both commits are slower here than [e63d4e76 was](#against-the-targets): the medians of `peak` by 13 and 14%, and `target` misses its p99 of 100 ms in all six runs.
That commit did not run on this machine, so the effects of the machine and of the commits before f502a18a were not separated.

## Release 0.4.1 against 0.4.0

No rate of publishing is lower than in 0.4.0 (73d72e92) beyond the range between runs. Two figures are worse: the p50 of `peak-crowded`, and reads on the code path for kernels before 6.9.

Two candidates each alternated three times with 0.4.0, which ran first, without a warmup. Each series had its own 32-core AMD EPYC virtual machine with Linux 6.18.
8a762f5a has the read of `/proc/TID/wchan` for bug 226 (8923b9be), and c52a9edf follows its revert. Both have the change to `close` (7d2d720f). Later commits were not timed.
The builds were `scripts/install-dependencies && make`. The loads and the method are those of [Against the targets](#against-the-targets), with the candidate's disk server and load generator
for both releases. The data verified, and `fsck` was clean after each publishing load. The tables list the runs in order.

| part | figure | 0.4.0, first machine | 8a762f5a | 0.4.0, second machine | c52a9edf |
| --- | --- | --- | --- | --- | --- |
| `lab` | tiles/s | 555; 555; 555 | 555; 555; 555 | 555; 555; 555 | 555; 555; 555 |
| | p50 (ms) | 22; 22; 21 | 20; 21; 20 | 22; 21; 22 | 24; 21; 20 |
| | p99 (ms) | 48; 52; 52 | 43; 44; 43 | 51; 48; 53 | 54; 46; 42 |
| | GB/s | 2.99; 2.98; 2.98 | 2.98; 2.98; 2.98 | 2.98; 2.98; 2.98 | 2.97; 2.97; 2.98 |
| | CAWs per operation | 9.5; 9.5; 9.6 | 10.1; 10.1; 10.1 | 9.5; 9.5; 9.5 | 10.0; 10.0; 10.1 |
| | reads per operation | 39; 39; 39 | 35; 35; 35 | 39; 39; 39 | 35; 35; 35 |
| | CPU busy (%) | 78; 76; 76 | 76; 76; 76 | 77; 76; 76 | 74; 75; 76 |
| | steal (%) | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 6; 2; 0 |
| `target` | tiles/s | 2,972; 2,960; 2,982 | 2,972; 2,967; 2,981 | 2,977; 2,970; 2,976 | 2,905; 2,979; 2,976 |
| | p50 (ms) | 52; 58; 41 | 44; 42; 39 | 48; 45; 46 | 77; 44; 39 |
| | p99 (ms) | 151; 202; 105 | 117; 117; 95 | 165; 137; 133 | 454; 125; 99 |
| | GB/s | 2.89; 2.89; 2.90 | 2.90; 2.89; 2.90 | 2.90; 2.89; 2.90 | 2.85; 2.90; 2.91 |
| | CAWs per operation | 4.9; 4.7; 5.2 | 5.1; 5.2; 5.3 | 4.9; 5.0; 5.0 | 4.5; 5.0; 5.2 |
| | reads per operation | 30; 30; 29 | 26; 26; 26 | 29; 29; 30 | 27; 26; 26 |
| | CPU busy (%) | 90; 89; 90 | 90; 90; 91 | 90; 90; 90 | 86; 90; 90 |
| | steal (%) | 0; 1; 0 | 0; 0; 0 | 0; 0; 0 | 3; 0; 0 |
| `peak` | tiles/s | 9,395; 8,856; 10,278 | 9,286; 9,792; 10,648 | 9,158; 9,470; 9,140 | 8,205; 9,994; 11,074 |
| | p50 (ms) | 85; 92; 78 | 88; 82; 74 | 88; 85; 90 | 97; 80; 71 |
| | p99 (ms) | 414; 405; 382 | 378; 360; 375 | 387; 373; 370 | 413; 360; 337 |
| | CAWs per operation | 1.6; 1.6; 1.5 | 1.5; 1.5; 1.5 | 1.6; 1.6; 1.6 | 1.6; 1.5; 1.5 |
| | reads per operation | 15; 16; 15 | 12; 12; 12 | 15; 15; 15 | 13; 12; 12 |
| | CPU busy (%) | 91; 90; 91 | 90; 90; 91 | 90; 91; 91 | 87; 91; 91 |
| | steal (%) | 0; 1; 0 | 0; 1; 0 | 1; 0; 0 | 3; 0; 0 |
| `peak-crowded` | tiles/s | 6,175; 6,117; 6,099 | 7,928; 7,958; 7,369 | 5,922; 6,066; 6,064 | 7,890; 8,392; 9,151 |
| | p50 (ms) | 183; 173; 195 | 262; 275; 308 | 178; 185; 188 | 280; 250; 220 |
| | p99 (ms) | 3,699; 3,697; 3,810 | 2,603; 2,456; 2,605 | 3,921; 3,703; 3,752 | 2,591; 2,454; 2,418 |
| | CAWs per operation | 2.8; 2.8; 2.9 | 1.6; 1.6; 1.6 | 2.8; 2.8; 2.8 | 1.6; 1.6; 1.6 |
| | reads per operation | 20; 20; 20 | 14; 14; 14 | 20; 20; 20 | 14; 14; 13 |
| | CPU busy (%) | 83; 83; 84 | 84; 84; 84 | 81; 83; 83 | 83; 85; 85 |
| | steal (%) | 0; 0; 0 | 0; 0; 0 | 1; 0; 0 | 0; 0; 0 |

The uneven LUNs ran only on the second machine.

| part | figure | 0.4.0 | c52a9edf |
| --- | --- | --- | --- |
| `lab-jitter` | tiles/s | 555; 554; 555 | 555; 555; 555 |
| | p50 (ms) | 41; 37; 38 | 35; 35; 34 |
| | p99 (ms) | 103; 84; 91 | 83; 92; 78 |
| | GB/s | 2.84; 2.85; 2.87 | 2.98; 2.98; 2.99 |
| | steal (%) | 4; 0; 0 | 0; 0; 0 |
| `lab-slow-reads` | tiles/s | 554; 554; 554 | 554; 555; 554 |
| | p50 (ms) | 53; 52; 51 | 46; 46; 46 |
| | p99 (ms) | 222; 224; 195 | 182; 204; 183 |
| | GB/s | 2.97; 2.97; 2.97 | 2.97; 2.98; 2.98 |
| | steal (%) | 2; 0; 0 | 0; 0; 0 |
| `lab-unequal` | tiles/s | 553; 554; 554 | 554; 555; 554 |
| | p50 (ms) | 28; 23; 22 | 21; 22; 21 |
| | p99 (ms) | 140; 116; 119 | 87; 89; 88 |
| | GB/s | 2.78; 2.82; 2.81 | 2.98; 2.98; 2.98 |
| | steal (%) | 6; 0; 0 | 0; 0; 0 |

- The first run of c52a9edf had 3 to 6% of steal time in `lab`, `target` and `peak`, and has the worst latencies of those three loads.
- `target` kept its p99 under 100 ms in two of the candidates' six runs, and in none of 0.4.0's.
- `peak-crowded` is 21 to 51% faster than the preceding run of 0.4.0, but slower than e63d4e76 was on another machine (9,377 to 9,809 tiles/s), where 0.4.0 had 6,247 to 6,447.
  Its median is 7,928 with the read of `wchan` and 8,392 without. No run compared these three commits on one machine, so the cause is unknown.

### Reads with the fix of bug 3822

These followed the loads in each run on the second machine. [The manual](../docs/manual/performance.md#reads-before-linux-69) has the method.

| nodes | threads | cached 4 KiB (median, µs): 0.4.0 | c52a9edf | sequential 1 MiB (MB/s): 0.4.0 | c52a9edf |
| --- | --- | --- | --- | --- | --- |
| under `setarch --uname-2.6` | 1 | 37; 30; 23 | 111; 113; 104 | 502; 526; 562 | 544; 519; 524 |
| | 2 | 35; 30; 23 | 157; 158; 135 | 497; 533; 538 | 474; 448; 426 |
| without it | 1 | 126; 100; 98 | 103; 105; 97 | 496; 527; 538 | 555; 565; 576 |
| | 2 | 133; 112; 104 | 91; 104; 93 | 507; 544; 561 | 595; 545; 544 |

The comparison includes every other change since 0.4.0. The sequential rate includes the LUN's round trip for each call, so a faster LUN would probably lose a larger share.
A cached read of 0.4.0 takes three to four times as long without `setarch` as with it; that was not investigated.
