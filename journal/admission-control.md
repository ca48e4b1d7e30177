# Keeping the LUN's queue short

## Problem

The LUN has one queue without priorities. In virtual time on the modest profile, 64 nodes with 16
writes of 1 MiB each delay a heartbeat by 307 ms and a publish of 20 round trips by 6.1 s, and both grow
with the load. A publish must take under 100 ms. Nodes know neither the LUN's capacity, nor its base
latency, nor how many others there are; each sees only its own round trips.

Even one 1 MiB write per node is 19 ms of queue, so commands have to be split. The hard part is the
base latency: on a LUN whose queue never empties, the lowest round trip includes the queue, each node
adds its target on top, and the queue creeps upward.

## Options

Rejected by reasoning: a fixed window is wrong for either 1 node or 64. A constant backlog per node
(Vegas, FAST) never empties the queue and favours latecomers. BBR's periodic probe relies on one flow's
pause being visible to the others, which it is not among 64.

What remains is delay-based AIMD whose decrease, to 0.9 × base ÷ round trip, empties the queue if all
nodes take it together. The steps below are cumulative; each row is what its change fixed or broke.
They were measured with `tests/device/admission_device_test.cc`, as publish p99 and the slowest node's
share of the mean, with 64 overloading nodes unless stated.

| Step | Result |
| --- | --- |
| Decrease as soon as the delay exceeds 2 ms | 100 ms, share 0.52; 0.15 among 8 nodes. The first few decreases pull the delay under the threshold, so the rest never back off and the queue never empties |
| On crossing, first grow by 12% for 3 rounds, so that all notice (wrong guess) | 229 ms; 838 ms with 25%. The pulse outgrows the decrease |
| Only delay the decrease, and grow by a constant 8 KiB per round | 71 ms, share 0.96 |
| Add twice the jitter to the threshold | With 3 ms of jitter, utilization 7% → 99% (measured on the pulse variant) |
| End an epoch of the base latency only after 3 decreases; judge a round by its mean; constants from a random search over 280 combinations | 49 ms, share 0.99, on the seed of the search. Other seeds gave 69 ms: the search had overfitted |
| Subtract half a part at each decrease; parts of at most 256 KiB | 47 to 48 ms on 8 seeds. A window of 2 parts had been a fixed point of the factor 0.9 |
| Decrease again at once if a decrease revealed a lower base latency | One node after the latency fell from 5 ms to 200 µs: 82 to 98 → 36 ms |
| Lower the threshold for large windows, by the power −0.06 | Share of a second node 0.27 to 0.35 → 0.89 to 0.98. With −0.2, utilization under jitter halves |

Reads, writes and CAWs have separate windows, because their base latencies differ: in a data directory
a read takes 0.1 ms and a write 1 ms. Metadata has its own, with a 10 ms threshold, so it neither waits
behind data nor reacts to the queue that data makes.

## Result

| Virtual time, modest | Busy | Slowest share | Heartbeat p99 | Publish p99 |
| --- | --- | --- | --- | --- |
| 64 nodes, no admission | 100% | 0.96 | 307 ms | 6,133 ms |
| 64 nodes | 100% | 0.99 | 3.7 ms | 47 ms |
| 64 nodes, 3 GB/s open loop | 85% | 0.94 | 2.9 ms | 42 ms |
| 256 nodes | 100% | 0.98 | 9.7 ms | 134 ms |
| 1 node | 98% | | 2.5 ms | 45 ms |
| 64 nodes, latency 5 ms | 94% | 0.98 | 8.5 ms | 134 ms |
| 8 nodes, 3 ms of jitter | 100% | 0.42 | 5.9 ms | 92 ms |
| 64 nodes overloading the CAW rate | 100% | 0.75 | 48 ms | 4.4 s, behind the node's own 200 CAWs |

Against the real server on a loaded 32-core virtual machine (`device_bench --workload bulk --clients
64 --depth 8`, with a second client that sends single CAWs; three alternating runs), the CAW's p99 was
155, 157 and 155 ms without admission and 7.1, 6.5 and 6.9 ms with it, at 99.8% busy. The smaller
commands raised the clients' CPU from 0.5 to 0.8 ms per MiB.

Known weakness: when jitter is twice the threshold, shares are uneven, 0.21 to 0.42 over four seeds.

## Slow start

A new node needed about 100 rounds to fill an idle LUN, because its own bursts kept the delay above
the quarter of the threshold that fast growth requires. A window now grows by a quarter per round until
the delay first reaches half of the threshold. In virtual time one node uses 93% of the modest LUN
from its 30th millisecond on. The table above does not change.

## Beside a busy CAW engine

With the lab's load and tile deletion (data-path.md), bursts of CAWs add about 1.4 ms to every round
trip. A decrease cannot remove that delay, so the data windows fall to their minimum and the link is
only 90% busy. These are from `scale_experiment lab 1`, with 3.25 GB/s offered, in its fourth period.
None was kept.

| Variant | GB/s | Publish p99 | Verdict |
| --- | --- | --- | --- |
| unchanged | 3.07 | 72 ms | |
| threshold 2.5 ms | 3.09 | 94 ms | only delay |
| twice the jitter added to the base latency in the decrease | 3.06 | 76 ms | no gain |
| threshold 1 ms, decrease by at most 20% | 3.20 | 72 ms | Best here, and wrong: under pure overload the queue is never emptied, and p99 creeps to 423 ms |
| threshold 1 ms, at least two parts in flight | 3.29 | 84 ms | p99 under overload 48 → 67 ms, and 134 → 273 ms with 256 nodes; no gain through real mounts |
| CAW threshold 0.7 ms, to smooth the bursts | 3.05 | 73 ms | no gain |
| the same, down to 4 CAWs in flight | 1.39 | 453 ms | Longer transactions conflict more, and the engine saturates |

With 3.1 GB/s offered, thresholds of 1 and 0.6 ms lowered p99 from 70 to 62 and 56 ms. With random
stalls of the nodes, 1 ms no longer carried the load (3.05 GB/s), so the threshold stays at 1.5 ms.

## One node alone

One node wrote only 0.77 GB/s of the modest LUN's 3.5 in `bench/heartbeats`, and I suspected the window.
To find out, I fixed every window at 8 MiB. The cluster had 8 cores of an overloaded machine.

| modest, one writing node (GB/s) | adaptive window | 8 MiB |
| --- | --- | --- |
| `stream --size 2G`, one run | 1.15 | 1.17 |
| `ingest --size 16M --threads 2`, the load of `bench/heartbeats`, one run | 0.69 | 0.69 |
| `ingest --size 16M --threads 8` | 0.55; 0.77; 0.84 | 1.04; 1.02; 1.11 |

The guess was wrong for that load. Its two threads move in step: about 23 ms of writes, bound by the
node's thread, and then 22 ms without a write, for the round trips of fsync, rename and create.

With 8 threads the window does limit. When the host stalls a process for a few milliseconds, that looks
like a queue, and the window swings between 64 KiB and 3 MiB. Cancelling a backoff whose second round
shows less than half of the threshold gained nothing (0.82; 0.91; 0.84; 0.70 against 0.76; 1.03; 0.66;
0.72), and lowered the slowest share under jitter from 0.39 to 0.17 in virtual time. It was not kept. The
most that a better window could give here is the node's CPU limit.

## Telling a CAW queue from a full link

On slow, the lab's load got 2,688 of 3,000 MB/s with the link 80% busy, and 2,295 when offered 4,000 (`lab_load`).
The figures below are from `admission_device_test.cc`, one seed. "Bursts" is the link's utilization beside Poisson bursts
of ten CAWs at 75% (modest) and 80% (slow) of the CAW rate.

| Variant | Bursts, modest; slow | Slowest share under overload | Heartbeat p99, 256 nodes |
| --- | --- | --- | --- |
| unchanged | 0.77; 0.40 | 0.99 | 9.7 ms |
| a lower bound that grows while the minimum round trip is within 0.375 ms of the lowest ever | 0.83; 0.76 | 0.75 | 10.2 ms |
| the same with additive growth, a leak and one sample per period | 0.82; 0.65 | 0.91 | 10.5 ms |
| back off only if the delay lasts for three more periods | 0.81; 0.62 | 0.99 | 9.7 ms, but 460 instead of 48 ms under a CAW overload |
| a threshold of 20 × the mean fall of the round trip outside backoffs (the noise) | 0.90; 0.84 | 0.99 | 9.7 ms |
| **the same, ignoring some noise at small windows** | 0.86; 0.67 | | |

The noise needs no true base latency, which a node that joins a busy LUN never sees. I expected it to be zero under
overload, but real nodes start and stop writing: with `lab_load --nodes 256 --ingest-mb 6000` the heartbeats' p99 rose from
10.0 to 11.6 ms. Ignoring a fixed amount of noise restored 10.0 ms, but slow then carried only 2,751 MB/s. Ignoring an amount
inversely proportional to the window gives 10.1 ms, the full 3,000 MB/s, and 3,188 of 4,000. A factor of 24 left the slowest
node a share of 0.21 beside bursts on slow, against 0.46. Shares beside bursts were 0.9 before, of a much smaller total.

Each older rule was then removed in turn:

| Removed | Effect | Verdict |
| --- | --- | --- |
| twice the jitter in the threshold | none under jitter: the noise covers it | deleted |
| growth in the first period of a backoff | none | deleted |
| a repeated decrease after a lower base latency | publish p99 29 → 35 to 48 ms, only just after the latency falls 25-fold | deleted |
| the threshold's exponent | a second node's share 0.93 → 0.21 | kept |
| subtracting half a part | publish p99 48 → 69 ms | kept |
| slow start | a new node uses 0.78 instead of 0.93 | kept |
| fast growth; proportional growth | one node uses 0.78 at 5 ms; 0.92 at 1 ms | kept |

## Overload of a whole cluster

A backlog makes all nodes write at once, so their windows are small. Two effects then kept the backlog from draining. The figures are from `lab_load`; "aged" is
the load of [bug 312](bug-312-overload-outlasts-stall.md).

**Small windows split writes to 64 KiB.** With 65,000 commands/s and a stall of 2 s, ingest stayed at 1,800 MB/s. If a 128 KiB extent is never split, it is 3,130.
The rounding of the window is dithered, because a window now holds one or two commands. The cost is a longer queue:

| load | parts of 64 KiB | whole extents |
| --- | --- | --- |
| 3,000 tiles/s and 3 GB/s, 40,000 CAWs/s: tile p99 | 46 to 48 ms | 50 ms |
| 64 overloading nodes (`AdmissionLoadTest`): publish p99 | 47 ms | 68 ms |
| 256 overloading nodes: tile p99 | 140 ms | 303 ms |

So extents stay whole only among at most 128 live nodes. Writes of 256 KiB with pacing left the link about 80% busy.

**Bursts of CAWs look like a full link.** A window now never falls below the node's share of the bandwidth, times its lowest round trip.

| lower bound, on aged | MB/s while draining | tile p99 |
| --- | --- | --- |
| none | 2,730 to 2,892, so the backlog grows | 122 to 164 ms |
| a constant 55 MB/s | 3,246 to 3,269 | 178 to 184 ms |
| measured | 3,278 to 3,296 | 177 to 183 ms |

The constant is right only for 64 nodes: with 256, it raised the p99 to 1,106 ms. The heartbeats already count each node's written bytes, so their highest recent sum measures the
bandwidth at no cost. It is a lower bound, so the share gets 25% of headroom, which lets the measurement climb. That much queue would creep into the base latency, so the
bound uses the lowest round trip ever. Overwrites in a buffer count as written bytes, so the bound is limited to 512 KiB.

Two smaller savings came with these. A holder polls for requests for a stream's write lock after half of the lock's age, and at least every 100 ms. (For all locks, that delayed
the handover of small files tenfold.) With the first version and the scheduler, the crowded load's 4,065
polls/s became 1,090. A lookup reads a bucket's siblings only after it has found a split: a create reads 1.9 instead of 3.9 kB of leaves.
