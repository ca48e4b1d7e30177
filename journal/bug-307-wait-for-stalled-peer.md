# 307: calls waited without limit for a peer that only sent heartbeats

**Found by** the project's own records. An independent model tester (report "kernel") showed it on mounts.

**Cause.** A push after a commit was repeated for ever, because `ETIMEDOUT` would deny the effect. A page read repeats its timeouts, because the kernel would raise SIGBUS.

**Fix.** A growing write, a truncation and `fallocate` first recall the size key, and so time out without an effect. The holder answers only after a call of its helper process, so
a stopped helper shows in that recall too.

**Failed attempt.** A peer that stalled between the recall and the push first caused `EIO` after a lease period. `history.faults` then showed a healthy node's
`open(O_TRUNC)` failing after it had emptied the file. No retryable error is true after the commit, so that wait is unlimited again, and stays open.

**Open** for page faults. A fault has no retryable error, so only evicting the stalled writer ends the wait. The tester's prototype did that. It discards the writes of a live node, and it evicted both
healthy nodes of 304, so it was not taken: data comes before a bound on waits.

Returning the page read's timeout was built too. The load then ended with SIGBUS after three lease periods. So that keeps neither
half of the promise, and kills a process whose load would have succeeded after the stall. Serving the committed page instead would hide a write that has returned.

**Tests.** `tests/regression/bug_307_wait_for_stalled_peer.py`: two cases block on 9daeea5, and the page fault is an expected failure. `SizePushTimeoutTest` requires the bound before the commit, and has an expected failure for the wait after it.

**Cost.** One more recall per such change while a peer has the file open, except for a continuous writer.

## Undone fix: the stalled node withholds its heartbeats (commit e99e0892)

A page fault, a `close` or a push after a commit made its node name the awaited peer in its slot. The named node withheld its heartbeats while the device left one of its commands
unanswered, and resumed if that command was answered. An ordinary takeover thus ended the wait within a lease period, and the expected failures of 307 and 308 passed.
An independent model tester then showed three failures on mounts, with the default lease period:

| bug | faults | result | cause |
| --- | --- | --- | --- |
| 3740 | One write stalls for 10 s beside a peer's page fault. From second 9 on, heartbeats take 10 s. | A takeover, with the loss of locks and unsynced writes, against promise B11. | The pause uses up the margin that a late heartbeat needs. |
| 3745 | Reads of an unrelated inode stall, while a peer maps a file that the node overwrites. | The same loss. | Nothing linked the stalled command to the wait, and ordinary waits of 250 ms counted. |
| 3743 | The polls of 6 or 8 readers stall. | `close` gave `EIO` after 40 s. With one or two readers it succeeded within 20 s. | A slot named one peer at a time. |

A loss is worse than a wait, so the fix was undone. `StallDetector` remains for [309](bug-309-waits-in-outage.md).

**No pause can keep both promises.** To end the wait within 20 s, the last heartbeat must precede second 4. If the command is answered at second 10, and the next heartbeat takes 10 s,
it arrives 16 s after that one. A pause that starts only after a stall of over 10 s would end the wait after about 27 s, but a later answer would race the takeover in the same way.

| other option | why not |
| --- | --- |
| The waiter evicts the peer. | It cannot tell a stalled peer from a slow one, and an eviction waits 16 s more for the victim's kernel caches. |
| A node stops when a recall has been unserved for a lease period. | It does not see the recall if its polls stall. The takeover would come after 36 s, and a starved process would lose its lease. |
