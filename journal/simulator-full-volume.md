# ENOSPC only when nothing is pending

## Problem

Seed 1065072 of commit 06b1a64 got `ENOSPC` with over an eighth of the volume free. The command trace
confirmed the guess: the write had waited a lease period, and its own node, whose reads had been
delayed, freed an orphan 6 ms before the error returned. The timeout counted as proof of a full
volume. That is worse than a wrong errno, because a commit that gets `ENOSPC` discards accepted
writes, while it keeps them after `EAGAIN`.

## Options

| option | verdict |
| --- | --- |
| Return `EAGAIN` at the timeout, and change nothing else | Wrong, found by reading. The orphan count of a slot without a node includes files that peers still have open, so it can stay positive for ever. The timeout had been hiding that: a full volume would have given `EAGAIN` without end. |
| The collector of such a queue lowers the slot's count | A count of 0 also means that nobody need collect the queue, so the orphans would leak if the collector died. |
| **The waiter reads those queues and the open lists** | Chosen. It costs reads only just before an `ENOSPC`, and makes that case prompt as well. |

A damaged orphan in such a queue, or a recovery that fails for ever, still counts as pending. A full
volume then gives `EAGAIN`, with the damage in the log.

## The same mistake elsewhere

Found by reading every use of a timeout, except the last.

- `Reserve`, once overdue, accepted the `ENOSPC` of a refill that had decided before the request.
- The end of the round was evaluated after the slot table had been read, so a delayed read could pair
  an old table with a finished round.
- With every window record in use, a timeout of the wait for the node's own commits counted as "no
  free block".
- `fallocate` compared its size with the last heartbeats' counts and did not wait at all, so it failed
  right after the deletion of a large file. 12,000 seeds did not show that; a scripted test did.

`FullVolumeTest` fails without the main fix and without the one for `fallocate`. The other three got
their tests later, each with an entry in the mutation check:

| mistake | test | how |
| --- | --- | --- |
| an earlier refill's `ENOSPC` | `OverdueWriteIgnoresAnEarlierNoSpaceDecision` | The read of the journal that follows the decision is held for over a lease period. |
| an old table with a finished round | `SlotTableFromBeforeTheGracePeriodEndedDoesNotProveNoSpace` | A peer's heartbeat lands after the read, and the reply arrives after the round. |
| slow commits | `WindowFullOfSlowWritesTimesOutWithRetryableError` | Data writes are held for two lease periods. |

## A free that no slot shows

Seed 205397 of commit cc6a5ec got `ENOSPC` with over an eighth of the volume free. A node had freed an
orphan from the queue of an unmounted peer and crashed, before it cleared the region's hint or published
its usage. The waiter found the queue without that orphan, the slot table without the free, and the
region marked as full. A node's own orphans do not have this gap, because one heartbeat publishes their
count and its usage together.

| option | verdict |
| --- | --- |
| Ignore the hints before every `ENOSPC` | That reads 50 GB of group records on 400 TB. |
| A node adds the foreign orphans that it holds to its own count | An open one would then be pending for ever. |
| **A queue that is shorter than its slot's count is pending, and its collector lowers the count to the queue's length** | Chosen. If the collector dies, its successor starts after the takeover. |

Waiting for silent nodes does not cover this, because the node can fall silent after the round has ended.
`UnreportedFreeFromAnOwnerlessQueueIsPending` does that, and fails without the fix.

The collector can also lower the count up to a heartbeat before it publishes its usage. If the clearing of
the hint is delayed too, the waiter sees the free nowhere. A waiter therefore starts a new round whenever
such a count differs from its value before the round. `LoweredCountOfAnOwnerlessQueueDoesNotProveNoSpace`
fails without that. The alternative, a heartbeat before each lowering, does not cover a free by another
node than the one that lowers the count.

## A silent node and the kernel's directory lock

A round waits for a silent node until its takeover. On a full volume with one stopped peer, `mkdir` through
a mount held the directory's lock for 16.4 s. It now fails with `EAGAIN` after 1.4 s, and a
retry after 1 ms.

| option | verdict |
| --- | --- |
| A timeout of one second | Healthy peers take up to a heartbeat interval to notice the pressure: a prompt `ENOSPC` took 0.4 to 1.7 s. |
| `Membership::GetSilence` | It counts whole intervals, and a punctual peer can show 1, so a verdict takes two to three seconds. |
| Fail as soon as a peer's heartbeat count has stood still for 1.25 intervals | The first version. In one seed a create failed after 2 ms, before a responsive node could return a block. |
| **That, and the shortage is 1.4 intervals old** | Chosen. Waits less than three intervals apart are one shortage, so a retry fails at once. |

The metadata of a commit does not wait for a silent node either, because a rename can be waiting for that
commit. It comes from the volume reserve.
