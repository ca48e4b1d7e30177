# Uneven latency is not a queue

## Problem

Through 64 mounts, 2 ms of jitter on every command cost the lab's load 5% of its ingest, and raised its p99 to 104 to 188 ms. So did 6 ms on every eighth host.
A constant delay with the same mean cost neither. The guess was that admission control takes jitter for a queue.

`lab_load` got the same jitter, and temporary counters in `AdmissionDevice::ExecutePart`. These are single runs in virtual time, of 4 s after 3 s of warmup, with
`--read-tiles --old-tiles unlink --scratch-rate 50 --threads 4 --initial-tiles 1280`.

| before | mean command (ms) | a part of a scene waits for admission (ms) | scene of 65 MB: p50; p99 (ms) | tile: p50; p99 (ms) |
| --- | --- | --- | --- | --- |
| modest | 1.5 | 2.7 | 63; 98 | 16; 24 |
| `--latency-ms 2` | 2.5 | 8.3 | 115; 233 | 26; 37 |
| `--jitter-ms 2` | 2.3 | 77 | 749; 1,020 | 30; 52 |
| `--jitter-ms 6 --jitter-node-interval 8` | 1.9 | 20 | 73; 1,308 | 17; 109 |
| `--tile-rate 3000 --threads 6` | 2.2 | 54 | 447; 932 | 44; 80 |

The guess was half right.

- **Scenes.** No bandwidth is lost: each scene is late by 0.8 s, and the benchmark divides 15 s of work by the time until the last one ends. The base latency was the lowest
  mean of a period, and a period can have one sample. Jitter thus looked like a standing queue of half its range, and each backoff cut the window by more than half.
- **Tiles.** None of a publish's commands ever waited for admission, in any row. The hosts with jitter spent 6 to 8 round trips in each of create, `fsync` and rename, because
  `QueueingEstimator` made the same mistake, and `BatchPolicy` waits for up to 12 times that delay.

An idle LUN answers in 1.1 ms there. So the LUN's queue is a quarter of each round trip at the lab's rate, and half of it at 3,000 tiles/s.

## Measuring jitter without measuring the queue

A variance will not do, because the queue itself swings by 1.5 ms within a few round trips. But a queue keeps the order of commands. `JitterEstimator` averages the time by which
a command is overtaken by one that was sent just after it. That is zero for any first-in, first-out queue, so the rules for an even LUN stay as they are.

`QueueingEstimator` omits twice that value. The window uses jitter ÷ √samples as the standard error of a period's mean.

## Options for the window

64 nodes of `admission_device_test.cc`, one seed. "Files" are 64 MB at 3 GB/s in all. "Overload" is the heartbeat's p99 after 10 s of full windows with 2 ms of jitter, or after
3 s where marked *.

| variant | files, 2 ms: p50; p99 (ms) | files, 6 ms on every eighth node: p99 | overload (ms) |
| --- | --- | --- | --- |
| before | 694; 923 | 1,201 | 19.8; 14.8* |
| periods that last until their error is a sixth of the threshold | 159; 803 | 2,021 | 11.7* |
| the same, and the window grows meanwhile | 89; 197 | 217 | 14.7* |
| base latency plus two errors, delay less one | 72; 213 | 149 | 18.3* |
| the same, without new epochs of the base latency | 139; 785 | 843 | 8.3 |
| errors from the current jitter, also for old periods | 73; 258 | 149 | 24.5 |
| the same, with epochs of 10,000 times the jitter | 81; 257 | 140 | 13.5 |
| **errors from the current jitter, which fade during a long backlog** (measured with a linear fade; it is quadratic) | 77; 302 | 159 | 21.3 |

Longer periods gave files a p99 of over 2 s with 6 ms of jitter on all nodes, against 0.6 s for the chosen rule. Errors must come from the current jitter, because a node's first
periods precede its measurement, and one of them then stayed the base latency.

**Not fixed: overload with jitter.** I blamed the noise rule of [admission-control.md](admission-control.md) for the long queue, but without it the p99 was still 16 ms*. The nodes
no longer back off together, so the queue never empties, and creeps into the base latency. A tile's p99 is then about 400 ms, before and after.
These runs begin with a second of light load, and all nodes have 2 ms of jitter:

| rule for a rise of the base latency | heartbeat p99 after 10 s of overload: 64; 256 nodes (ms) | link in use 2 to 5 s after the latency has risen to 5 ms |
| --- | --- | --- |
| **after each epoch** (unchanged) | 20.9; 12.0 | 100% |
| never | 5.7; 6.4 | 42% |
| only by more than twice the jitter | 19.4; 12.9 | not measured |
| epochs of 10,000 times the jitter | 6.8; 7.4, and 11.6; 11.7 after 60 s | 43% |
| the same, but at once if no period of an epoch was below the threshold | 10.6; 25.1 | 100% |

A node cannot tell a standing queue from a slower LUN, and each rule that is better in one column is worse in another. It would take a signal that all nodes share, such as
a pause of all writers that the heartbeats announce.

## Result

| `lab_load`, before → after | scene p50 (ms) | scene p99 | tile p99 | heartbeat p99 at the LUN |
| --- | --- | --- | --- | --- |
| modest | 63 → 58 | 98 → 111 | 24 → 25 | 2.5 → 2.2 |
| 2 ms of jitter | 749 → 110 | 1,020 → 257 | 52 → 49 | 2.0 → 3.1 |
| 6 ms on every eighth node | 73 → 71 | 1,308 → 277 | 109 → 66 | 2.4 → 2.5 |
| limited | 61 → 66 | 108 → 134 | 25 → 25 | 2.3 → 2.6 |
| 4,500 MB/s offered | | | 72 → 73 | 4.2 → 4.1 |
| the same with 2 ms of jitter | | | 405 → 382 | 10.0 → 9.8 |
| slow, 4,000 MB/s offered | | | 114 → 112 | 7.7 → 7.6 |

An array that serves a long queue out of order has jitter that grows with its load. The estimator then hides part of a real queue, and commits share fewer CAWs. No such array was measured.

The result is **not confirmed through mounts**. Three alternating runs on 8 mounts lost 28 to 57% of their CPU time to the host, and scenes took 2 to 12 s with either version.
