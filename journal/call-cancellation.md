# Calls that time out

## Problem

The FUSE layer answered a request with EIO after two lease periods and cancelled nothing. The
coroutine went on, and after a rejoin it was repeated under the new incarnation. With one node's
commands stalled during `open(O_TRUNC)`, `truncate`, `unlink`, `rename` or `pwrite`, and a peer that
rewrote and synced the file after the error, 36 of 36 files were lost. After a 45 s outage, a node's
own retries left 7 of 256 synced files empty. The simulator saw none of it, because it starts below
FUSE, where calls had no timeout.

## How a cancellation reaches the commit

| option | result |
| --- | --- |
| Destroy the coroutine at the timeout | Rejected by reading. Commands in flight point into its frame, and a transaction must roll its intents back. |
| Pass a deadline as a parameter | Rejected by reading. Every function between a call and `Backoff` or the commit needs it, and one that is forgotten fails silently. |
| Check the deadline only, without returning early | Rejected. A resent compare-and-write waits for as long as the LUN is away, and so does everything behind its mutex. |
| A context that each `Task` inherits from its awaiter | Chosen. `Backoff`, the transaction runner, the commit loop and the write buffer check it. |

The call runs as a task that owns copies of its arguments, and the caller waits for it with a
timeout. The commit loop counts a commit as an effect just before it sends it, and takes that back
if the journal shows that it did not land. A timeout with a count of 0 is EAGAIN, and otherwise EIO.
Taking a write lock and committing acknowledged writes are not effects; if they were, an `fsync`
during an outage would report EIO although nothing is lost.

A failure on the way: `Task`'s move constructor dropped the context, so the first version cancelled
nothing. Every existing test passed. Two seeds in 1,000 showed it, hidden among 182 that failed only
because the checker did not know the new results; a scripted test showed it at once.

## A commit that is already in flight

Its intents keep later changes of the same records behind it. That is not enough for `rename`, which
does not write the file's inode: after the EIO a peer could find the old name, rewrite the file, and
see it move afterwards. A reader used the previous body of a pending intent without waiting.

Making every reader wait for every pending intent would put lookups in a busy directory behind
unrelated creates. So a lookup waits only if the intent changes its own name or splits its bucket,
and an inode read only if the intent changes the inode. It waits for that one intent, and aborts it
after the usual timeout.

## Synchronous writes

`O_SYNC` was a write and then an `fsync`, so an EAGAIN of the second left the first in the buffer,
and a retry appended twice. Reporting EIO there would be truthful but useless. Instead earlier writes
are committed first, and the write is committed while the file's mutex still hides it. A failure
discards the buffer, which holds nothing else. The same path commits a write that clears the
set-user-ID bit.

## Outages

Each wait was bounded by a lease period of real time, so a read failed after 20 s, whatever the
timeout of its call. `OutageTracker` measures the time during which no command is answered. It
counts against `io_timeout` and not against the lease period, so that a call that waits for a peer's
lock also survives a controller failover.
