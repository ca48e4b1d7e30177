# Bug 2704: frequent cuts starved a slower node

**Found by** an independent model tester of 0.4.0.

**Symptom.** Beside ten directory moves between projects a second, a node with 30 ms of latency could not publish a file.

**Cause.** An attempt commits only in the epoch in which it began, and nothing delayed the next cut.

**Fix.** A transaction that cuts have starved claims the epoch record, and `EndEpoch` waits for that claim ([the rules](../docs/internals/contention.md#cuts)). It is an ordinary claim on a
record, so a node of 0.4.0 decodes it. Such a node does not delay its own cuts.

| option | verdict |
| --- | --- |
| A minimum time between cuts | Not built. It slows every move, and a slower node still starves. |
| Claim at the first lost attempt | Not built. Each snapshot would cost every busy node two CAWs, and make all nodes poll the claims for a second. |
| Keep the claim between transactions | Not built. A busy slow node would delay every cut by the whole timeout. |
| **Claim after two cuts and 100 ms, until the commit** | Chosen. |

Virtual time, `CutStarvationTest`, one run each. The peer repeats its step without a pause for 300 of the slow node's round trips.

| the peer | slow node | before: files, longest; the peer's steps, longest | after |
| --- | --- | --- | --- |
| moves directories | 30 ms | 1, after the peer stopped; 306, 59 ms | 6, 1.6 s; 117, 436 ms |
| removes trees | 30 ms | 1, after the peer stopped; 241, 74 ms | 5, 2.2 s; 302, 133 ms |
| moves directories | 300 ms | | 7, 15.4 s; 750, 4.1 s |
| removes trees | 300 ms | | 6, 16.1 s; 3,334, 1.2 s |

**Cost.** A cut reads the claim table first. Beside a starved node, it waits for that node's transaction, up to a quarter of a lease period.

**Tests.** Those two, the mutant `cut_yields_to_claims`, and case 2704 on real mounts.
