# Bug 2511: `ETIMEDOUT` instead of `ENOSPC` while a peer deletes files

**Found by** an independent model tester of 0.4.0.

**Symptom.** A peer creates and deletes five empty files a second. An `fallocate` of 25 MiB more than is free waits for a lease period, and gives `ETIMEDOUT`.

**Cause.** `SpaceWait` gives `ENOSPC` only when no slot reports any orphan. Slots report a count, but neither the size nor the age of their orphans.

**Options.** Only the last was built.

| option | result |
| --- | --- |
| Give up when the available space has not grown for five grace periods, as root's reserve does | Wrong. A peer whose frees stall then causes `ENOSPC`, on which a commit discards accepted writes. |
| Wait only for the frees that were pending at the start, by adding up the decreases of each count | Wrong. Nodes that each write and delete one file in a loop would get `ENOSPC`, although their files always fit. |
| Report an upper bound of the pending blocks in the slot | Wrong if it is taken at the unlink: an open orphan can grow by any amount, on any node. Rereading each orphan for each fast heartbeat costs ten reads per orphan and second. |
| **Report an estimate from the unlink, and a heartbeat that precedes all pending orphans** | A waiter trusts the estimate only once that heartbeat follows the start of its wait. Every earlier orphan has then been freed or found open. A later one was still in use when the call began. |

**Fix.** `ENOSPC` follows if the estimates and the blocks freed since the last poll are below the deficit. For a refill, that is the shortfall of the smallest waiting
request, and 1 if that may be a commit. Under urgent pressure a node also checkpoints its orphans after each heartbeat, which saves up to a second.

The first version left a `write` on a full volume waiting for 3.3 to 9.5 s. Its refill took each block that the peer freed, and began a new wait with a new grace period.
The wait now continues unless the free blocks can cover the shortfall.

| call, in virtual time | peer's pause between deletions | time to `ENOSPC` in five calls |
| --- | --- | --- |
| `write` on a full volume | 200 ms | 0.8 to 0.9 s |
| `fallocate` | 200 ms | 1.2 to 1.6 s |
| `fallocate` | 5 ms | 0.9 to 2.3 s, which misses the target of 2 s once |

**What remains.** A removed tree, and a node of 0.4.0, report no estimate. A peer that keeps freeing and taking as much as the call lacks still makes it wait, which is
right as long as the call may win those blocks.

**Tests.** Case 2511, whose `enospc_beside_tree_removals` is an expected failure, and `PendingFreesTest` with a mutant.

**Cost.** 8 bytes in the slot under urgent pressure, 8 bytes of memory per orphan, and one more decode of the inode per unlink.
