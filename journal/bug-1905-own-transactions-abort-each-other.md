# Bugs 1905, 2360, 2416 and 3020: a node's own transactions aborted each other

**Found by** an independent model tester (1905), the simulator ([2360](bug-2360-livelock-at-the-usage-mark.md)), a failed run of the outage test (2416), and a failed
case of `receive` ([3020](bug-3020-attributes-of-copies-time-out.md)).

**Symptom.** With 400 appenders on one node, a write waited up to 18.7 s. Bursts of creates, and of attributes on `O_TMPFILE` files, gave `ETIMEDOUT`.

**Cause.** Nothing ordered the transactions of one node on one record. A loser slept for a random time and repeated its body, so N transactions took about N²/2 attempts.
The existing check against a concurrent own attempt missed two kinds of conflict:

- It exempted commutative changes, although only a transaction with eight records rebases them. So all 400 commits that freed a block of one group sent their intents. That is 1905,
  and virtual time confirms it: 62 CAWs per append.
- It saw only running commits. An attempt that had read its records before a wait for a mutex sent stale intents, whose rollback made all other attempts stale. That is 2360.

**Fix.** [A queue per record](../docs/internals/contention.md), in the order of the transactions' start. The special case of 2360 in `UsageLedger` is gone.

| option | verdict |
| --- | --- |
| Limit the background commits to 16 (commit 62614fea) | Not taken. It covers one caller, and no burst of `fsync`. |
| A mutex per record, taken at its first read | Not built. Bodies read in any order and wait for other transactions, so it deadlocks. |
| One queue position per transaction | Not built. A transaction on two busy records would lose one while it waits for the other. |
| Remember the images that own commits have replaced | Not built. Any bound on that set brings the livelock back for a longer queue at the mutex. The cache already knows. |
| **Join the queues after the body, and wait outside the attempt** | Chosen. It sends no further command, and needs no knowledge of the bodies. |

## Measurements

Virtual time, 1 ms per round trip, `RecordQueuesTest`, one run each. The last column has ten times the calls.

| burst | before | queues | and cached records | ten times |
| --- | --- | --- | --- | --- |
| 400 appends with `fsync` | 7,826 ms; 24,900 CAWs | 1,292; 1,678 | 886; 1,678 | 1,805; 13,702 |
| 200 of those behind an outage, from its end | 1,777; 7,825 | 791; 840 | 592; 839 | 1,527; 7,379 |
| 170 symlinks in the eighth counted project | 3,893; 4,627 | 611; 739 | 612; 740 | 5,917; 6,244 |
| 64 threads that each link 4 unnamed files with an attribute | 2,764; 3,338 | 3,230; 3,119 | 781; 2,488 | 7,731; 25,119 |

"Cached records" lets a queued transaction take the group's record, and the pin list, from the cache. The appends at ten times use several groups, whose queues run in parallel.
A group has 1,024 blocks, which bounds its queue.

I expected the queues alone to fix the last row. They made it worse: with 640 threads, 47 s and 5 errors, against 27 s and 1 error before. By reading, each first attempt held the pinner's mutex
for two reads and was then refused, so the queue's first member waited behind all of them. With cached records, a refused attempt takes no time.

On real mounts, the tester's script of 1905 now gives a longest write of 0.7 s, in one run on a loaded machine.

**Not shown.** The outage test's own failure (2416) never reproduced at will, so only the burst behind an outage stands for it. `restore` and `receive` still limit their attribute calls to four.

**Tests.** `RecordQueuesTest`, `RecordQueueOrderTest`, and the mutants in `starvation.toml`. The simulator fails a seed in which a transaction loses more than 16 attempts to its node or
to cuts. In seeds 0 to 499, none lost 8.

**The main job.** `lab_load --tile-rate 3000 --threads 16 --read-tiles --old-tiles unlink --tiles-per-directory 128 --ingest-mb 0 --warmup 5 --duration 5`, one run each, took 129,822 reads and
19,788 CAWs a second before, and 128,466 and 19,769 after. Its p99 was 123 and 102 ms.
