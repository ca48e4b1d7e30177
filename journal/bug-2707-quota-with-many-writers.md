# Bug 2707: a node's memory grew with the square of its writers under a quota

**Found by** an independent model tester of 0.4.0.

**Symptom.** 2,000 writing threads took 1.5 GB, and 7,000 took 7.7 GB and timed out.

**Cause.** Each caller beyond the allowance started a task for every buffered file. It then read the usage by itself, under a mutex, and summed all buffers several times.

**Fix.** The callers that arrive during a commit share the next one, in all four uses of `CommitSelectedWrites`, and then share a read. `BufferedBlocks` keeps the sums. The bound of one call per thread still holds.

**Result.** 7,000 threads on 5 ms of latency took 302, 312 and 462 MB in three runs, and no call failed.

**Tests.** Case 2707, and `QuotaAdmissionTest.ConcurrentWritersShareCommitsAndUsageReads`.

Those runs were still slow, also without a quota: that is [bug 3420](bug-3420-thousands-of-threads-are-slow.md).

## The leads of the same group

| lead | result |
| --- | --- |
| A node closes perf events on its event loop. | Now a thread closes them. The gain was not measured, and the stall beside a tracing tool was never shown. |
| Each node that removes a tree walks the whole project. | True, by reading. Now only the node that has taken the snapshot walks it, and after a lease period the catalog's maintainer (`RecountRequestTest.NodeLeavesARunningWalkToItsPeer`). |
| A node's memory still rose after 15 minutes. | Probably the caches: 128 MiB of data, and up to 32,768 records. With `data_cache=8MiB`, two nodes published 29,430 files in 10 minutes, beside 263 snapshots, tree removals and 26 kills of a third. They grew to 89 and 96 MB by minute 8, and ended at 88 and 100 MB. At minute 7, one had 25,603 record versions in its heap. Two flat minutes exclude no slow leak. |
| 32 `watch` commands slow a directory's writers. | Not repeated. |
