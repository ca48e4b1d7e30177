# Three ways to starve despite the claim table

## Problem

With the claim table of `starvation.md`, `test_slow_node_gets_no_eagain_in_a_busy_directory` still failed
in about a third of the full test runs on a loaded machine. The first hypothesis was that scheduling delays
let the claims expire, or got the intents aborted. A trace of each attempt in 12 concurrent runs showed
another cause: one attempt spent 7.5 s in its body, before it had a record to claim. A sweep of node
counts, latencies, jitter and think times in the simulator found two more.

| cause | change |
| --- | --- |
| Peers split and merge a small directory faster than the slow node descends it. Each child is a tombstone when it is read, and `FindLeaf` restarts at the root. | After its second stale path and 100 ms, or if the stale bucket was claimed, a descent claims every bucket before it reads it. A merge changes the parent, so it yields. |
| A node read the table once per 32 attempts, because "a node that makes few attempts starves nobody". Fifteen such nodes do. | An attempt also starts a read if the last one is a second old. |
| Claims and intents were honoured for at most 0.8 s, and a transaction yielded for 1.5 s. That is less than an attempt of a node with 1 s of latency. | All three grow with the peer's latency, up to a quarter of the lease period. They are about unchanged at 100 ms. |

For the first, the descent could instead have announced a slow writer, which defers merges. I did not build
that: a reader would grow the directory to 73 blocks, and `IsSlowNode` was false in the traces with 40 ms
of jitter on all nodes.

## What each change gains

Virtual time, seeds 1 to 3, a lease period of 20 s, runs of 30 s. Each node repeats lookup, mknod, lookup
and unlink in one directory. The figures are the slow node's longest step.

| setting | before | descent and poll | and the timeouts |
| --- | --- | --- | --- |
| 100 ms; 15 peers that pause for 0–3 s | 5.0–11.9 s | 2.7–3.7 s | 2.8–3.2 s |
| 200 ms; 5 peers | 3.6–4.4 s | 4.6–6.1 s | 5.8–6.2 s |
| 500 ms; 5 peers | 10.6–16.3 s | 11.3–16.4 s | 10.8–19.0 s |
| 1 s; 5 peers | 39.5–41.5 s | 39.5–41.6 s | 27.4–34.6 s |
| 1 s, only the first lookup; 5 peers | 15.2–24.3 s | 12.1–33.5 s | 7.1–12.2 s |

At 200 and 500 ms the changes gain nothing. This workload does not reproduce the first cause in the
simulator. `SlowDescentTest` does: its longest lookup takes 8.1 s without
the descent's claims, and less than 4 s with them.

Through real mounts, the failing test ran 12 times at once on a shared 32-core virtual machine, 8 of them
on two cores beside 8 busy loops. The slow node's longest transaction per run was 0.9 to 12.0 s before, and
1.5 to 2.5 s after. No run failed with either binary: EAGAIN takes two more conflicts after the test's
lease period of 8 s.

## Costs

- A node that runs transactions reads the table at least once a second.
- A lookup that has starved delays changes to its leaf for 10 of its round trips.
- Beside a node with 1 s of latency, the peers' longest step rose from 0.8–1.9 s to 3.1–5.1 s.
