# Bug 2707: a node's memory grew with the square of its writers under a quota

**Found by** an independent model tester of 0.4.0.

**Symptom.** 2,000 writing threads took 1.5 GB, and 7,000 took 7.7 GB and timed out.

**Cause.** Each caller beyond the allowance started a task for every buffered file. It then read the usage by itself, under a mutex, and summed all buffers several times.

**Fix.** The callers that arrive during a commit share the next one, in all four uses of `CommitSelectedWrites`, and then share a read. `BufferedBlocks` keeps the sums. The bound of one call per thread still holds.

**Result.** 7,000 threads on 5 ms of latency took 302, 312 and 462 MB in three runs, and no call failed.

**Tests.** Case 2707, and `QuotaAdmissionTest.ConcurrentWritersShareCommitsAndUsageReads`.

## Open: thousands of threads are slow, also without a quota (3420)

Those runs wrote about 75 files a second, and the slowest file took 85 to 104 s. 3,000 threads reached 61 a second with and without a quota, and release 0.4.0 was no faster than this one with 2,000. 30 threads reach 280.
The machine was overcommitted throughout, and the node had only about ten commands in flight.

| guess | result |
| --- | --- |
| Call counters | The same rate with `call_counters=off`. |
| The latency was raised after the mount, which the admission control took for a queue. | The same rate with the latency set first. |
| A transaction that finds the allocation log full writes the pool records by itself. | True: 256 such transactions for 200 files in virtual time. The commit "Experiment: transactions that find the allocation log full share one checkpoint" makes them fewer than 50. On real mounts it gained nothing: 76 against 90 files a second with 1,500 threads, in simultaneous runs. It was undone, and deserves a quiet machine. |
| Delays of the event loop shrink the congestion window. | Not tested. |

`CountUnchargedBlocks` still visits every unnamed file for each write to one.

## The leads of the same group

| lead | result |
| --- | --- |
| A node closes perf events on its event loop. | Now a thread closes them. The gain was not measured, and the stall beside a tracing tool was never shown. |
| Each node that removes a tree walks the whole project. | True, by reading. Now only the node that has taken the snapshot walks it, and after a lease period the catalog's maintainer (`RecountRequestTest.NodeLeavesARunningWalkToItsPeer`). |
| A node's memory still rose after 15 minutes. | Probably the caches: 128 MiB of data, and up to 32,768 records. With `data_cache=8MiB`, two nodes published 29,430 files in 10 minutes, beside 263 snapshots, tree removals and 26 kills of a third. They grew to 89 and 96 MB by minute 8, and ended at 88 and 100 MB. At minute 7, one had 25,603 record versions in its heap. Two flat minutes exclude no slow leak. |
| 32 `watch` commands slow a directory's writers. | Not repeated. |
