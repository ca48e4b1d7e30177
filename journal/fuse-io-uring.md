# FUSE over io_uring

**Problem.** A tile takes 17 FUSE requests, each a `read` and a `writev` of `/dev/fuse`, and publishing
is bound by CPU (publish-speed.md). Linux 6.14 can pass requests through per-CPU io_uring queues instead.

**Decision.** The node stays on `/dev/fuse`. In emulation the ring publishes 25% more tiles in z/x/y and
at most 4% more flat, and streams 5–7% less. The gain comes from batching, most of which `/dev/fuse` can
do too. Debian 12's kernel lacks the ring, and Debian's newer ones need a module parameter for it.

The commit "Experiment with FUSE over io_uring" has all the code, and the next one removes it.

## What was built

- **The ring** (`DISKBOUND_FUSE_RING_DEPTH=32`). Every CPU's queue has 32 entries, all on one io_uring
  that the event loop polls. The node dispatches every pending request, runs the coroutines, and commits
  their replies with one `io_uring_enter`. libfuse 3.14 still parses requests and builds replies. INIT,
  FORGET and INTERRUPT stay on `/dev/fuse`.
- **The in-memory filesystem** on the same ring. It has no sockets, so one system call commits its replies
  and waits for requests, which is the best case.
- **A control** on `/dev/fuse`. `DISKBOUND_FUSE_BATCH=1` reads every pending request before it runs any.
  With `2`, replies of up to 256 bytes also go out together, as ordinary io_uring writes.

An entry's buffer is fixed. A write keeps its data beyond the reply, and a read replies from shared
buffers, so the ring costs each of them one more copy. Linux 7.3's buffer pools and zero-copy queues were
not tried.

## Method

The test machine's kernel has the ring switched off, so the runs are in qemu 7.2 guests under software
emulation, with Debian's Linux 7.3.11, `fuse.enable_uring=1` and `mitigations=off`. Each guest runs both
transports from one binary, in the order A B B A A B, on new clusters: `cluster up --profile flash --memory
--size 2G --lease-period 60s`. All data was verified, and `fsck` was clean after each cluster. The figures
predate the commit "Keep stream buffers in huge pages, and delay the readahead".

| workload | arguments of `diskbound bench` |
| --- | --- |
| z/x/y | `publish --threads 16 --count 800 --directories 31` |
| flat | `publish --layout flat --threads 4 --count 400` |
| one node | the same with `--writers 1`, on 2 nodes, with 266 and 200 tiles |
| hot | `hot-directory --count 400` |
| stream | `stream --size 128M`, on 2 nodes |
| in-memory filesystem | `publish --threads 2 --count 800 --directories 31` |

Counts cover one phase and are per operation. Context switches and interrupts are the whole guest's, from
`/proc`, as medians of the three runs. System calls come from a trace histogram in a fourth, untimed run.

## Four vCPUs, 8 nodes

The host was overloaded throughout, with a load average of 30–95 on 32 cores. These rates per second
follow that load and say nothing about the transports.

| workload | `/dev/fuse` | ring |
| --- | --- | --- |
| z/x/y | 43; 42; 64 | 30; 63; 42 |
| its read-back | 123; 128; 270 | 95; 201; 127 |
| flat | 33; 60; 62 | 24; 59; 29 |
| one node, z/x/y | 61; 20; 16 | 36; 68; 24 |
| one node, flat | 19; 15; 17 | 17; 46; 8 |
| hot create | 73; 66; 82 | 54; 105; 54 |
| hot read | 100; 81; 115 | 99; 125; 109 |
| hot unlink | 142; 65; 74 | 112; 117; 72 |
| stream write, MiB | 27; 12; 18 | 11; 35; 6 |
| stream read, MiB | 28; 11; 15 | 13; 38; 6 |
| in-memory filesystem, z/x/y | 106; 169; 191 | 234; 435; 87 |

The counts are steadier. Each cell is `/dev/fuse` → ring.

| workload | FUSE requests | system calls of the servers | of all processes | context switches | inter-processor interrupts |
| --- | --- | --- | --- | --- | --- |
| z/x/y | 19 | 91 → 35 | 120 → 57 | 53 → 45 | 2 → 3 |
| its read-back | 8 | 33 → 15 | 45 → 26 | 19 → 17 | 2 → 2 |
| flat | 15 | 118 → 94 | 160 → 135 | 57 → 63 | 4 → 5 |
| one node, z/x/y | 19 | 85 → 36 | 112 → 61 | 55 → 48 | 26 → 23 |
| one node, flat | 15 | 110 → 90 | 152 → 133 | 80 → 81 | 44 → 45 |
| hot create | 6 | 66 → 55 | 88 → 77 | 29 → 30 | 3 → 4 |
| hot read | 6 | 51 → 44 | 68 → 60 | 24 → 24 | 3 → 3 |
| hot unlink | 3 | 45 → 39 | 62 → 55 | 23 → 22 | 2 → 3 |
| stream write, MiB | 1 | 86 → 78 | 156 → 144 | 62 → 68 | 35 → 42 |
| stream read, MiB | 1 | 96 → 92 | 144 → 138 | 60 → 62 | 35 → 39 |
| in-memory filesystem, z/x/y | 18 | 38 → 18 | 44 → 25 | 36 → 35 | 1 → 1 |

## One vCPU with an instruction clock, 2 nodes

With `-icount shift=0,sleep=off` the guest's clock advances 1 ns per instruction, whatever the host does.
A saturated guest's rate is then the inverse of its instruction count. A z/x/y tile takes 1.35 ms of CPU
there, near the 1.45 ms of the real machine, so the LUN's 200 µs keep their proportion.

| workload | `/dev/fuse`, per second | ring | ratio of the medians | context switches |
| --- | --- | --- | --- | --- |
| z/x/y | 751; 754; 748 | 935; 939; 944 | 1.25 | 54 → 32 |
| its read-back | 1,951; 1,942; 1,951 | 2,332; 2,424; 2,410 | 1.23 | 18 → 10 |
| flat | 620; 611; 610 | 635; 619; 636 | 1.04 | 66 → 62 |
| one node, z/x/y | 731; 745; 745 | 792; 789; 773 | 1.06 | 59 → 32 |
| one node, flat | 415; 413; 402 | 419; 416; 418 | 1.01 | 67 → 58 |
| hot create | 1,290; 1,299; 1,286 | 1,294; 1,316; 1,307 | 1.01 | 32 → 32 |
| hot read | 1,717; 1,709; 1,717 | 1,717; 1,739; 1,747 | 1.01 | 26 → 26 |
| hot unlink | 1,639; 1,562; 1,660 | 1,633; 1,653; 1,681 | 1.01 | 24 → 23 |
| stream write, MiB | 226; 231; 226 | 216; 207; 216 | 0.95 | 28 → 27 |
| stream read, MiB | 231; 228; 232 | 215; 211; 215 | 0.93 | 24 → 25 |
| in-memory filesystem, z/x/y | 2,353; 2,367; 2,381 | 2,312; 2,326; 2,332 | 0.98 | 31 → 31 |

The ring gains only where a node has many requests pending. In one directory the kernel sends one create
or rename at a time, so there is little to batch.

## The control

**Wrong guess.** I expected the in-memory filesystem to gain most, since the transport is most of its
work. With half the system calls it lost 2%, so a request by itself is no cheaper on the ring. That left
batching as the cause. z/x/y on the instruction clock, Linux 7.3:

| variant | tiles/s | ratio | context switches |
| --- | --- | --- | --- |
| `/dev/fuse` | 753; 754; 764 | 1.00 | 52 |
| batched requests | 841; 853; 862 | 1.13 | 46 |
| batched requests and replies | 890; 893; 884 | 1.18 | 37 |
| ring | 931; 920; 931 | 1.24 | 32 |

| the nodes' calls per tile | `read` | `writev` | `io_uring_enter` | `epoll_wait` | `epoll_ctl` | `sendmsg` | `recvmsg` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `/dev/fuse` | 19.4 | 18.5 | 0.0 | 19.5 | 6.1 | 9.7 | 6.5 |
| batched requests | 22.2 | 18.5 | 0.0 | 7.5 | 7.4 | 4.8 | 4.2 |
| batched requests and replies | 21.8 | 0.0 | 5.2 | 6.9 | 6.7 | 4.5 | 3.9 |
| ring | 0.0 | 0.0 | 4.5 | 5.6 | 2.9 | 2.8 | 2.9 |

Requests that start together also send their LUN commands together. Replies that go out together let
their callers preempt the node once per batch. The control also runs on Debian 12's Linux 6.1:

| variant | tiles/s | ratio | context switches |
| --- | --- | --- | --- |
| `/dev/fuse` | 755; 753; 752 | 1.00 | 69 |
| batched requests | 927; 928; 908 | 1.23 | 54 |
| batched requests and replies | 941; 950; 941 | 1.25 | 41 |

It runs without emulation too, but the machine was overloaded by other work. First, five rotating runs
of 8 nodes on 4 shared cores, for 3 s, 2 s and 1 s. CPU time and the nodes' context switches are medians
per tile.

| workload and variant | tiles/s | ratio | CPU, ms | context switches |
| --- | --- | --- | --- | --- |
| z/x/y, `/dev/fuse` | 2,584; 1,463; 1,586; 1,843; 1,935 | 1.00 | 1.37 | 15 |
| z/x/y, batched requests | 1,944; 1,548; 1,843; 1,875; 1,953 | 1.02 | 1.36 | 14 |
| z/x/y, batched requests and replies | 1,859; 2,331; 1,196; 1,296; 2,229 | 1.01 | 1.39 | 8 |
| flat, `/dev/fuse` | 1,081; 857; 1,230; 975; 1,200 | 1.00 | 2.04 | 23 |
| flat, batched requests | 990; 1,097; 1,220; 1,187; 1,106 | 1.02 | 1.91 | 23 |
| flat, batched requests and replies | 935; 1,243; 1,113; 846; 950 | 0.88 | 1.91 | 22 |
| one node, `/dev/fuse` | 537; 548; 560; 516; 614 | 1.00 | 1.39 | 14 |
| one node, batched requests | 340; 526; 609; 606; 499 | 0.96 | 1.47 | 15 |
| one node, batched requests and replies | 394; 488; 548; 530; 587 | 0.97 | 1.36 | 7 |

Then six runs of three clusters at once, so that the variants meet the same load: 4 nodes each, on 6
shared cores, for 6 s and 4 s.

| workload and variant | tiles/s | ratio | CPU, ms | context switches |
| --- | --- | --- | --- | --- |
| z/x/y, `/dev/fuse` | 961; 1,014; 1,006; 684; 775; 632 | 1.00 | 1.27 | 15 |
| z/x/y, batched requests | 1,026; 1,069; 982; 719; 814; 818 | 1.04 | 1.21 | 14 |
| z/x/y, batched requests and replies | 1,003; 1,200; 1,083; 759; 857; 936 | 1.12 | 1.17 | 7 |
| flat, `/dev/fuse` | 501; 499; 599; 569; 439; 397 | 1.00 | 1.90 | 22 |
| flat, batched requests | 541; 540; 556; 502; 422; 436 | 1.04 | 1.90 | 22 |
| flat, batched requests and replies | 583; 543; 579; 535; 452; 468 | 1.08 | 1.87 | 20 |

Batched replies halve the nodes' context switches in z/x/y, which no variant in publish-speed.md did. The
rates are too noisy to give the size of the gain, and 64 nodes on a quiet machine were not measured.
Batched replies also lose the result of each write, by which the node learns that the kernel has not
taken a handle. Neither kind of batching was adopted on these figures.

An idle 32-core machine then ran the same commit with 64 nodes on flash, six times for each level in
alternating order: `publish --threads 16` for 4 s, and the flat layout for 2 s.

| `DISKBOUND_FUSE_BATCH` | z/x/y tiles/s: range, median | flat: range, median |
| --- | --- | --- |
| 0, as built | 19,362–21,909; 21,340 | 9,527–10,830; 10,461 |
| 1, read all requests first | 20,208–22,962; 21,780 | 9,886–10,962; 10,288 |
| 2, batch the replies too | 21,781–22,646; 22,214 | 10,219–10,792; 10,522 |

That is 2% and 4%, inside the reference's range, where emulation had promised 13 to 25%. It does not pay for
letting a stream of requests delay the heartbeats' replies, or for losing the result of each reply.

## Memory

Every entry needs room for the largest request, 1 MiB, and every possible CPU needs a queue. Only touched
pages are resident.

| per mount, 32 entries a queue | mapped | resident when idle | after the workloads |
| --- | --- | --- | --- |
| 1 CPU | 32 MiB | 0.125 MiB | |
| 4 CPUs | 128.5 MiB | | 2.8–9.4 MiB |
| 32 CPUs, extrapolated | 1,028 MiB | 4 MiB | up to all of it, since no page is returned |

That is 64 GiB of address space for 64 mounts on 32 cores. On `/dev/fuse` a node maps 45 MiB in all when idle.

## Waiting locks exhaust a queue

A request holds its entry until it is answered. On one CPU, with one holder of an `flock` and 31 waiters,
all 31 got the lock. With 32 waiters none did within 25 s: the holder's release waited for an entry, and the
node had to be killed. `/dev/fuse` served all 32. A product would have to register another entry for each
waiting lock.

## What emulation cannot tell

- The instruction clock charges nothing for cache and TLB misses, for entering the kernel or for
  mitigations, and cold caches are the real machine's main cost. It probably understates what fewer
  system calls and context switches save. It also counts a copy by instructions, not by memory bandwidth.
- One vCPU has no wakeups across cores, and four emulated ones have wrong costs for them.
- The ring is designed for a server thread on each core, which answers a caller on its own core. A node
  has one thread, so that benefit was neither available nor measured.
