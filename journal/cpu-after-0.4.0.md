# The CPU time of a tile after release 0.4.0

## Problem

[The fixes after 0.4.0](costs-of-the-fixes-after-0.4.0.md) took the peak from 10,000 to 7,500 tiles/s with the same commands, and halved the rate of `send`.
Neither loss had been profiled. The peak is 64 nodes with 16 unprivileged threads each, six directories deep, on the modest profile and 32 cores.

## Where the time went

`perf record -a -e cpu-clock` for 3 s of commit 0868e8e6, on a 32-core AMD EPYC virtual machine with Linux 7.3. Compilers ran beside it, so only the
shares count. They are percentages of the cluster's own samples.

| process | peak: kernel | user | 3,000 tiles/s beside 3 GB/s: kernel | user |
| --- | --- | --- | --- | --- |
| the nodes' event loops | 45 | 32 | 44 | 24 |
| their workers, which inspect callers | 3 | 1 | 6 | 1 |
| load generator | 11 | 1 | 12 | 2 |
| disk server | 4 | 2 | 6 | 4 |

| the event loops' kernel time at the peak | share |
| --- | --- |
| `/proc/TID/stack` and `wchan` for each permission check, half of it to format symbol names | 11 |
| polling | 8 |
| replies to FUSE, two thirds of it to wake the caller | 6 |
| preemption, mostly by that caller | 3.5 |
| sends to the disk server | 2.7 |
| reads of `/dev/fuse` | 2 |
| reads of the call counters | 1.2 |

The user time is flat: `operator new` has 1.1%, and no source file over 1.6%. Beside the ingest, its copies and checksums have about 11%. The node copies
and hashes each byte once; the other copies belong to TCP and the disk server.

## Experiments

One verified run switched among the variants every 500 ms, through shared memory, and counted the renames of the last 350 ms. Each figure is the mean of five
windows. I take differences under 3% for noise. The machine was shared.

| variant | tiles/s | verdict |
| --- | --- | --- |
| without stacks for directories, and with the new wait for queued requests | 10,493 | |
| a stack for each directory's permission check, as before | 9,038 | removed |
| `WaitForQueuedRequests` as before | 10,409 | removed, for its count |
| no polling | 9,302 | Polling stays. |
| polling for at most 50 µs | 10,171 | no |
| each event loop is pinned to one CPU | 10,802 | No: within the noise, and a node cannot know a free CPU. |
| a time slice of 100 µs; of 30 ms; `SCHED_BATCH` | 9,486; 10,333; 9,347 | no |
| paths are inspected on the event loop | 11,050 | Unsafe: a caller's page fault would block the heartbeats. |
| the call counter is not read | 10,846 | Unsafe. |

The first attempt gave 2,000 tiles/s for every variant. With autogroups, `nice` counts only within a session, so the compilers of other sessions had most of the CPU.

## No stack without an overlay

Since [bug 2551](bug-2551-overlay-uses-old-size.md), each GETATTR in a call such as `rename` read the caller's stack, because overlayfs may use that reply for a copy-up.

| option | verdict |
| --- | --- |
| One stack per system call | A path can enter an overlay after its first directory. |
| Trust the first GETATTR of a directory that is not the path's last | Behind a bind mount or `chroot`, the node does not know which is the last. |
| A kprobe on `fuse_getattr` in the call counter | This kernel has no kprobes. |
| Search the mount tables for overlays | A detached overlay is in no table, and a search races with a new mount. |
| **Notice the overlay's mount** | Chosen. |

`ovl_check_namelen` sends STATFS for every layer, and the mount fails without the reply. So the node inspects each STATFS before it replies, and any caller that is not in
`statfs`, `fstatfs` or `ioctl` (a loop device) may be mounting an overlay. That includes a caller that the node cannot inspect. From then on, the node reads stacks as before, until it is
unmounted. A `stat` always reads them. `2551.stacks_are_read_only_with_overlay` checks both states, so it fails if a kernel ever omits that request.

## The wait for queued requests

The inspection of a file's first write waits until the requests that were queued before it have arrived. It polled `/dev/fuse` every 20 µs, and these timers fire in the middle of a
batch of requests, when the queue is not empty. With 16 threads, a tile took 33 `poll` calls. The wait now also ends once a read has found the queue empty.

## Builds

Commit 656468d6 on a quiet 32-core AMD EPYC virtual machine with Linux 6.18, in three alternating rounds of verified runs. The peak ran for 8 s. In a further run, every fifth of 65 nodes had the same build, so
that the builds met the same conditions; that gives the user time.

| build | tiles/s at the peak | a node's user time per tile (µs) |
| --- | --- | --- |
| release 0.4.0 | 10,149; 9,303; 9,293 | |
| with the profile of 0.4.0 | 8,953; 9,252; 8,805 | 1,048; 986; 1,029 |
| **after `bench/train-profile`** | 9,553; 9,940; 9,169 | 925; 848; 901 |
| that, with hot functions together (`-ffunction-sections -fsplit-machine-functions -fno-plt`, `-z keep-text-section-prefix`) | 9,566; 9,944; 9,411 | 882; 820; 860, and for a second copy 928; 846; 864 |
| that profile and ThinLTO | 10,749; 10,381; 10,211 | 885; 903; 882 |
| that profile and `cluster up --affinity` | 11,826; 11,199; 11,262 | |

The outdated profile cost 6% of the rate, and 12% of the user time. The flags stay as they are. ThinLTO's rate is probably due to its position in the round: its user time is no lower, and the load generator,
which runs almost only in the kernel, was 8% cheaper too. The runs of 0.4.0 and with affinity were in the same half of the round. `MADV_COLLAPSE` gave the text no huge pages on that kernel.

With the new profile, 3,000 tiles/s beside 3 GB/s gave 2,927, 2,870 and 2,890 tiles/s, with a p99 of 384, 490 and 465 ms and 2.82 to 2.86 GB/s. With affinity, it gave 2,984, 2,973 and 2,983,
with 117, 493 and 131 ms and 2.89 to 2.90 GB/s. The LUN's link was 89 to 91% busy.

## Threads that visit every mount

In those runs, a tile took 2,500 µs in the load generator, against 600 at the peak, and the p99 rose from the sixth second on. The profile had 3.4% in the workers' `perf_event_open`, much of it
waiting for the kernel's one mutex for tracepoints. Each of 768 readers and deleters chose any of the 64 mounts for each file. By calculation it returned to a node every 8 s, so most calls opened a call counter, and
each thread carried dozens of them through its context switches.

| change | of the | evidence |
| --- | --- | --- |
| A worker closes idle counters. The event loop closed hundreds at once, each under that mutex. | product | Not timed. The closes hold one of the four workers instead. |
| A reader or deleter keeps to one node, as on real hosts, unless that has 8 calls more than the least busy one. | rig | `perf_trace_init` fell from 1.0% of the samples to 0.2%, in single profiles. |
| Idle readers and deleters sleep. They woke every 50 ms to test for the end. | rig | With 1,536 of them, 5 s on tmpfs took 37,489 context switches instead of 174,337, in single runs. |

The load has the same operations and rates. But it no longer shows what short-lived threads cost a node, and each release's benchmark uses its own load generator.

## `send`

A result leaves the node in ioctls of 16,000 bytes, so 500 MB took 30,275 of them. Since 4cd0bf75, each read `/proc/TID/status` and a link on the event loop. The further parts of
a result use no authority, so they no longer construct a `Request`, and `stats` no longer counts them. For 15,000 files of 32 kB, on an overloaded machine, the node took 4.4, 4.9 and 4.3 s
of CPU time before, 3.5, 3.6 and 3.9 s after, and 3.0, 3.2 and 2.7 s in 0.4.0. On the quiet machine and with a new profile, nine runs of `PARTS=tiles bench/backup` sent 8,876 to 11,111 files/s,
with a median of 9,934.

## `remove-tree`

The suspicion of [bug 2711](bug-2711-removed-trees-fill-the-queue.md) was right. On a host with 636 processes, a script that reads their two links took 9 ms of CPU time, and 1 ms for
the 8 mount tables. It stays: a worker does it, the command takes about 560 ms on 64 nodes, and a cached list of namespaces would be old state.

## What stands in the way

13,000 tiles/s allows a tile 2,460 µs of the 32 cores. With the new profile it took 3,160 to 3,400: about 900 in the nodes' own code, 1,450 in their system calls and polling, 600 in the load generator and 280 in the disk server.
Most of the kernel's part is the context switches and wakeups of over 50 FUSE requests, and no single item that is safe to remove has over 3%. Affinity, which separate hosts have by nature, gives about a fifth more.

## Not built

| idea | why not |
| --- | --- |
| Omit the frames of coroutines that rarely wait, 12 of 26 in a GETATTR and a LOOKUP | They have under 1% of the samples. I had guessed 4%. |
| Let the kernel cache the entries of keyed directories | It would save 18 requests, or about a sixth. But a recall would wait for a timeout, and no default may need a clock. |
| No inspection of a first write | About 3%. Only the inspection shows that io_uring has not sent it. |
| Read the call counter from a mapped ring | At most 3%, less the cost of a record for each context switch. |
