# Bug 2712: idle nodes with many open files read every orphan queue

**Found by** an independent model tester of 0.4.0.

**Symptom.** 64 nodes with 5,500 open files each read 1.1 GB/s, and 16 read 72 MB/s.

**Cause.** Once the open lists overflow, `OrphanPinner` read each slot's whole queue at each heartbeat.

**Fix.** Heartbeats show where the owner has appended, and a pinning node reads only those records. [Reclamation](../docs/internals/reclamation.md#pinning-nodes) has the rules. The other options were rejected on paper:

| option | verdict |
| --- | --- |
| Skip a queue whose `orphan_count` is 0, or whose owner's journal is unchanged. | The count is a heartbeat old. Both help only an idle cluster. |
| The owner starts a grace period only after it has published the position. | A merging peer starts its own. An owner that heartbeats in its backup cannot know who has read that. |
| The owner reserves records before it appends. | A burst of deletions would wait for a heartbeat. |
| The position is in the journal. | Exact, but a read per pair of nodes and heartbeat, and a change of the commit path. |
| **The pinning node verifies that two heartbeats have followed, and otherwise reads the whole queue.** | Chosen. Every failure falls back to the old behaviour. |

**Result.** 16 nodes with 5,500 open files each read 4.3 MB/s while idle, and 6.3 MB/s while each deleted up to ten files a second (one run). A node's reads no longer depend on the number of nodes,
so 64 would read 17 MB/s, 0.5% of the modest LUN. That was not run.

**Cost.** A grace period takes five heartbeats instead of three while any node pins. Beside a damaged slot or a node of 0.4.0, the old reads return. The slot has 12 more bytes, which 0.4.0 ignores.

**Tests.** `OpenFileLimitTest.PinningNodeReadsOnlyQueuesWithNewOrphans` replaces the case with 16 mounts, and allows no read of an unchanged queue. `QueueChangeTrackerTest` and `GracePeriodAwaitsFiveReportsOfAPinningNode`
cover the rules, with five mutants. No test runs a real node of 0.4.0 beside a pinning one.
