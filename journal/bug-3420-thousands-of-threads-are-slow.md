# Bug 3420: thousands of writing threads are slow

**Found by** the measurements of [bug 2707](bug-2707-quota-with-many-writers.md).

**Symptom.** Three runs with 7,000 threads on 5 ms of latency wrote about 75 files a second, and the slowest file took 85 to 104 s. 3,000 threads reached 61 a second with and without a quota, and release 0.4.0 was no faster than this one with 2,000. 30 threads reach 280.
The machine was overcommitted throughout, and the node had only about ten commands in flight.

| guess | result |
| --- | --- |
| Call counters | The same rate with `call_counters=off`. That misled: without counters, no create is queued either. |
| The latency was raised after the mount, which the admission control took for a queue. | The same rate with the latency set first. |
| A transaction that finds the allocation log full writes the pool records by itself. | True: 256 such transactions for 200 files in virtual time. The commit "Experiment: transactions that find the allocation log full share one checkpoint" makes them fewer than 50. On real mounts it gained nothing: 76 against 90 files a second with 1,500 threads, in simultaneous runs. It was undone, and deserves a quiet machine. |
| Delays of the event loop shrink the congestion window. | Not tested. |

`CountUnchargedBlocks` still visits every unnamed file for each write to one.

## Cause

`lab_load --profile slow --nodes 1 --threads 3000` has no such loss in virtual time: 389 tiles/s, against 189 with 30 threads. That left the front end. There, the
[admission of creates](create-admission.md) needed a call counter, and a node has one for each 12 descriptors of its limit: 1,666 here.

- The waiting calls kept all counters. Every further thread got none, and **bypassed the queue**, with a read for each request of its path.
- A new thread evicted a random one, with its permit. That one then queued again, sometimes with its directory locked.

**Fix.** Once half of the counters wait, further creates wait without one, and open it when they are admitted. A thread with a permit is not evicted.

3,000 threads on 5 ms of latency, one run each, at a load average above 200 on 32 cores. The later build was not optimized, so only the counts compare.

| | reads per file | CAWs per file | mean CREATE | its p99 | node's memory | files/s | files/s with 30 threads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 8.5 | 2.9 | 695 ms | 17 s | 186 MB | 83 | 158 |
| after | 5.4 | 2.3 | 126 ms | 0.5 s | 95 MB | 71 and 87 | 58 |

Optimized builds of both, one after the other on that host, wrote 102 and 178 files a second, with a mean CREATE of 673 and 162 ms.

A file still takes the threads divided by the rate. **Left open:** without call counters, no call waits, because nothing shows that a permit's call has ended.

**Test.** `backlog_beyond_the_call_counters` in `bug_3340_crowded_publishers.py` lowers the limit to 20 counters for 96 threads. Before the fix, a file took 4.9 CAWs instead of 3.1.

**Cost.** Beyond half of the counters, each create opens and closes one.

## The load generator's abort

Each of its threads took four mappings: a stack, its guard page, and two for its heap. 16,384 threads exceeded `vm.max_map_count`. Beyond 4,096 threads, the stacks now have no guard pages, and share one mapping.
`bench publish --threads 1024` on 16 local directories aborted before, and passes now.
