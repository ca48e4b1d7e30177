# Bug 3420: thousands of writing threads are slow

**Found by** the measurements of [bug 2707](bug-2707-quota-with-many-writers.md). **State:** open, without a test or a known cause.

**Symptom.** Three runs with 7,000 threads on 5 ms of latency wrote about 75 files a second, and the slowest file took 85 to 104 s. 3,000 threads reached 61 a second with and without a quota, and release 0.4.0 was no faster than this one with 2,000. 30 threads reach 280.
The machine was overcommitted throughout, and the node had only about ten commands in flight.

| guess | result |
| --- | --- |
| Call counters | The same rate with `call_counters=off`. |
| The latency was raised after the mount, which the admission control took for a queue. | The same rate with the latency set first. |
| A transaction that finds the allocation log full writes the pool records by itself. | True: 256 such transactions for 200 files in virtual time. The commit "Experiment: transactions that find the allocation log full share one checkpoint" makes them fewer than 50. On real mounts it gained nothing: 76 against 90 files a second with 1,500 threads, in simultaneous runs. It was undone, and deserves a quiet machine. |
| Delays of the event loop shrink the congestion window. | Not tested. |

`CountUnchargedBlocks` still visits every unnamed file for each write to one.
