# CPU time per tile

## Problem

On flash, 64 nodes, the disk server and the load generator share 32 cores, so the peak rate is 32 s divided by the CPU time
of a tile. 50,000 tiles/s allows 640 µs, and 0.1 took about 1,800. The LUN's bandwidth would allow over 100,000 tiles/s.
[publish-speed.md](publish-speed.md) had measured several small ideas alone and reverted each. A prototype that stacked them
went from 13,800 to 47,500 tiles/s, partly by dropping promises:

| cumulative change in the prototype | tiles/s | µs per tile |
| --- | --- | --- |
| baseline | 13,800 | 1,862 |
| cached directories; no FLUSH (1% by itself, so FLUSH stays) | 23,000 | 1,088 |
| a `ppoll` loop, batched sends, no timeouts | 24,100 | 1,039 |
| a heap in huge pages that never frees, less decoding | 26,500 | 936 |
| -O3, LTO, PGO | 28,300 | 865 |
| affinity of nodes; of server threads; of clients | 32,600; 44,100; 47,500 | 805; 655; 601 |

## What the profile showed

Before these changes, with affinity: 39% of all samples in the nodes' own code, 24% in their system calls, 25% in the load
generator (nearly all in the kernel) and 12% in the disk server. mimalloc had 7%, and no function of the node more than 1.1%.
A node runs for a few microseconds between context switches, so the likely cost is cache and TLB misses, not instructions.
The machine has no hardware counters to confirm that.

## Measurements

64 mounts, `cluster up --affinity --profile flash --memory`, `bench publish --threads 16` as an unprivileged user for 3 or 4 s,
without the read-back, variants alternated, on a 32-core virtual machine. The figures are the node's µs per tile in each run.

First series, before directory keys and deferred intents. The host withheld 25 to 50% of the CPU time, so the rates meant nothing,
and the two runs differ by 20%.

| change | before | after | kept |
| --- | --- | --- | --- |
| batched sends and FUSE reads, unsorted long timeouts, `BlockCache`; not measured apart | 1,379, 1,255 | 1,097, 911 | yes |
| the same, the disk server's time | 452, 395 | 338, 240 | |
| heap in huge pages, through mimalloc's option | 1,097, 911 | 986, 809 | through `madvise` |
| ThinLTO | 1,097, 911 | 1,159, 915 | no |

Second series, with all of those. Steal time was 1 to 11% in the first two runs, and 0 to 4% in the third.

| variant | node's µs | 1,000 tiles/s | kept |
| --- | --- | --- | --- |
| no PGO | 657, 643, 504 | 29.2, 30.4, 40.2 | |
| **PGO**, as in all further rows | 517, 523, 432 | 35.3, 35.8, 44.4 | yes; 4% more build time |
| ThinLTO | 553, 519, 462 | 32.4, 36.0, 41.7 | no; 23% more build time |
| `fuse` instead of `fuseblk`, whose RELEASE is synchronous | 524, 525 | 35.4, 35.0 | nothing to regain |
| nodes at nice -10 | 732, 666, 661 | 25.4, 29.9, 30.5 | no |
| server threads under `SCHED_BATCH` | 593, 546, 446 | 30.6, 34.1, 43.9 | no |
| the server ignores arrivals until a reply is due | 470, 578, 419 | 40.6, 31.6, 45.5 | no; within the noise |
| no affinity | 718, 757 | 25.0, 23.3 | |

Single verified runs with PGO: 30,344 tiles/s for 10 s without affinity (p99 135 ms); with affinity, 20,075 in one flat directory
(4 threads, p99 23 ms), and 40,000 creates in 1.19 s and unlinks in 0.81 s.

## Decisions

- **Asio stays.** Its locks, `epoll_ctl` and `timerfd` had about 2% of the samples. The cost was in sends, each of which wakes the
  server. `EventLoop::CallWhenIdle` delays a send while other handlers are ready: one send per 7 FUSE replies instead of per 2.
- **Every command keeps its timeout.** Timeouts of 50 ms or more wait in an unsorted list, and still expire exactly.
- **The clock is not cached**, unlike in the prototype: a read lease must see a pause. It has about 1% of the samples.
- **`BlockCache` is a bounded cache in front of malloc**, so memory is still returned. Its first version linked the free blocks,
  and 84% of `operator new` was the load of that link. With arrays, `operator new` fell from 4.3% to 1.6% of the samples, though
  directory keys removed allocations at the same time.
- **Huge pages come from `madvise`.** mimalloc's option would first take the host's reserved huge pages.
- **The profile is committed**, as `cmake/profile.tar.xz`. Training in every build would need `/dev/fuse`, more than double
  the build time and give another binary each time. 300 seeds have the same digest with and without it.
- Leaves are no longer decoded as siblings, a decoded leaf allocates its entries once, and a read has one coroutine frame and two clock
  reads fewer. Each had under 0.5% of the samples, which is too little to time.
- **Affinity belongs to the test rig**: on real hosts, each node has its own cores. Its first version also pinned the threads that
  choose their own mounts, all to one core. Two verified 10 s runs in z/x/y then did not finish within a minute.

Wrong guesses: that LTO would help code made of small coroutines; that a higher priority would let the node batch more, since each
reply lets its client preempt it; and that the synchronous RELEASE had a visible cost.

## What is left

In the run without steal time, a tile took 432 µs in the node, 119 in the disk server and 148 in the load generator, against 640 in all
for 50,000 tiles/s. About 70% of the node's time is in its own code, spread over hundreds of functions. The largest item is the
lookup in the record cache, with 2% of all samples. A tile still takes about 10 FUSE requests and 16 commands.

## Later changes

busy-polling.md has the largest gain. The others were timed in single verified runs of 3 to 6 s with 64 mounts, partly under heavy steal
time, so the counts are more reliable than the rates.

**Directory keys came too slowly.** With one key write per 64 misses, a node spent much of a 10 s run on lookups without keys. A model of
one node, with 1,023 Zipf directories, gave these fractions of tiles without a key, and key CAWs per tile:

| credit per miss | first 500 tiles | first 5,000 |
| --- | --- | --- |
| 1 | 0.63, 0.03 | 0.25, 0.01 |
| 8; but 0.4 CAWs per tile if no directory is used twice | 0.45, 0.17 | 0.16, 0.06 |
| **1, and 64 from a directory's second publish on** | 0.45, 0.13 | 0.16, 0.05 |
| 64 | 0.41, 0.41 | 0.15, 0.15 |

The extra credit falls to zero at a queueing delay of 3 ms. An open loop on flash took 6.7 reads per tile instead of 7.8. The peak on
modest took 1.6 CAWs instead of 1.5, and gave 12,500 tiles/s instead of 12,800.

**The library is limited by the LUN's bandwidth, not by CPU.** A file needs about 36.5 kB, which allows 175,000 files/s, but took 46 kB.

| with affinity, cumulative | files/s in the third second | reads per file | kB per file |
| --- | --- | --- | --- |
| before | 131,700 | 4.1 | 46 |
| its leaf is read without the siblings | 139,300 | 4.2 | 42 |
| **8 journals per read instead of 32**, and earlier keys | 141,800 | 4.0 | 40 |
| 1 journal per read | 131,000 | 4.3 | 40 |

**What remains.** The first second of a run creates the directories and has no keys, so it is 15 to 25% slower than the rest. An open
loop near the peak builds its backlog there: 40,000 tiles/s with affinity had a p99 of 143 ms in that second and under 30 ms afterwards.
With 256 nodes, each publishes so few tiles that its caches stay cold throughout, and a tile takes 11 to 16 reads instead of 6 to 8.
The mixed load is bound by the kernel's lock on renames between directories, and by one FUSE request per 4 KiB.

## The roofline, and what is left of it

The link of flash carries about 180,000 tiles/s (one-transaction-publish.md). The library reaches 140,000 to 153,000 of that. Every other
interface is limited by the 32 cores that the nodes, the disk server and the load generator share. From the rates in
results-against-goals.md, with affinity, a tile has 480 to 620 µs of the machine through `rename`, and 420 through `O_TMPFILE`. Those include
polling. Reaching the link would need 180 µs, so the POSIX path is a factor of 2.7 to 3.5 from it.

## Since path walks

A tile now takes 52 FUSE requests and three inspections of its caller. These runs bound what each remedy could gain. They have 64 mounts on flash, 16 unprivileged threads each, six directories
deep, for 5 s with verified data, on a quiet 32-core AMD EPYC virtual machine. Commit f39e901b has the switches. The first run of each pair had 1 to 2% of steal time.

| variant | tiles/s | node's µs per tile | verdict |
| --- | --- | --- | --- |
| none | 9,793; 12,250 | 2,257; 1,812 | |
| no polling | 8,694; 9,842 | 2,359; 2,085 | Polling stays. Without it, 3,000 tiles/s beside 3 GB/s had a p99 of 664 ms instead of 147. |
| no yield in the first 30 µs of a poll | 10,249; 11,928 | 2,168; 1,867 | No gain. |
| the call counter is not read | 10,984; 12,276 | 1,989; 1,796 | Unsafe, and no gain in the quiet run. |
| no inspection of a write at offset 0 | 11,598; 12,186 | 1,885; 1,806 | Likewise: it would allow a false `ESPIPE`. |
| that, and paths are inspected on the event loop | 11,785; 13,188 | 1,796; 1,609 | Unsafe, for 8%: a caller's page fault on the mount could block the loop. |
| rig: 6 server threads instead of 16 | 10,403; 12,046 | 2,160; 1,885 | No gain. |
| rig: `cluster up --affinity` | 14,222; 16,504 | 1,521; 1,309 | Not the default, because tests share their machine. 3,000 tiles/s had a p99 of 110 ms. |

So the hand-offs and the counter are at most a tenth, and a third is the cost of moving 64 nodes and 1,024 threads among 32 cores, which separate hosts do not have. In a profile of 8 nodes on 4 cores
of an Intel Xeon, 48% of the samples were in the kernel, 21% in context switches and wakeups alone, and no function of the node had over 1.5%.

20,000 tiles/s on one such machine therefore needs fewer requests. The kernel could cache the entries of keyed directories, which would save 18 of the 52: each use of a dentry follows a GETATTR of its
parent, and that reply could wait until the dentry has expired. It was not built. The prediction of requests and the tracking of moved directories both rest on those lookups, and the estimated gain of a fifth would not reach the target.

Inspections no longer use streams, and read 256 bytes of a path before they try 4,096. Those had under 1% of the samples, which is too little to time.
