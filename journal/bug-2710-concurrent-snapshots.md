# Bug 2710: simultaneous snapshots timed out

**Found by** an independent model tester of 0.4.0.

**Symptom.** About 40 of 48 `snapshot create` commands on as many nodes failed after 40 s.

**Cause.** All contend for the catalog's root. After each cut, `TransactionRunner::Run` started again without its claims and its backoff. A transaction also ignored all claims once it was
1.5 s old, which is less than one round of 48 nodes.

**Fix.** `AttemptScheduler` keeps the claims across a cut, and yields for as long as the claims before its own keep ending. The waiting transactions
[delay the next cut](bug-2704-cuts-starve-slow-node.md), so their snapshots share it. [Contention](../docs/internals/contention.md) has the rules.

Virtual time, 48 nodes, 5 ms per round trip, one run each. Each row includes the earlier ones.

| version | 48 snapshots | 144 | 480 |
| --- | --- | --- | --- |
| before | 27.2 s; 14,699 CAWs | | |
| claims outlast a cut, and delay it | 6.0 s; 4,440 | | 82 errors |
| a node keeps its claim for its queue, up to 24 round trips | 6.3 s; 4,555 | | 56 errors |
| no limit of half a lease period on the yield | 6.3 s; 4,555 | 16.1 s | 54 errors |
| a claimant does not repeat its body while the claims advance, and reads the epoch record | 6.1 s; 4,366 | 13.0 s | 28 errors |
| a stall of a node's queue does not end its members' timeouts | | | 33.4 s; 18,472; no error |

**Wrong guesses.**

- I measured progress by the lowest count of predecessors so far. Nodes that start together see few claims at first, so the count never fell below that, and after 1.5 s all ignored the claims at once.
  A trace showed it. Progress is now any decrease.
- A claimant that never repeated its body made the peers of a dead slow node wait 1.8 s instead of 1.2 s, since it no longer waited for that node's claim and its intent at the same time.
- Restarting the timeout only after a long wait in the queue changed nothing.

**Limit.** Each snapshot takes two commits on one record, about 70 ms on this profile. So about 570 at once would reach a call's timeout, by extrapolation. A node could combine its calls' changes
in one transaction. It cannot complete a peer's snapshot, whose call may have returned `ETIMEDOUT`.

**Test.** `CutStarvationTest.SimultaneousSnapshotsSucceedWithinALeasePeriod`. It replaces the case on 48 real mounts, which had the same limit, and passed once with the third version.
