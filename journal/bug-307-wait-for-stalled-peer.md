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

## The second fix: the stalled node withholds its heartbeats

A call in a phase without a retryable error (`CallContext::unretryable_start_time`) makes its node name the awaited peer in `Slot::blocking_incarnation`. The named node
withholds its heartbeats while the device leaves one of its commands unanswered. An ordinary takeover follows 18 to 19 s after the start of the stall.

| option | why not |
| --- | --- |
| The waiter evicts the peer. | It cannot tell a stalled peer from a slow one, or from the deadlock of 304. An eviction also waits 16 s for the victim's kernel caches. |
| A node stops when a recall has been unserved for a lease period. | It does not see the recall if its polls stall. The takeover would come after 36 s, and a starved process would lose its lease. |
| A node stops at any stalled command, or for any waiting peer. | It would lose unsynced writes although the peer's `ETIMEDOUT` keeps the promise. |
| **It pauses its heartbeats early, and resumes if the command is answered.** | Chosen. The pause overlaps the 16 s, and a shorter stall costs nothing. |

Each of these conditions prevents a needless loss:

- The same command must stay unanswered. After its answer one heartbeat is sent, so commands that all take 10 s cause no takeover.
- Time in the node's own admission queue does not count, so neither does an overload.
- A command that has timed out counts only while its repetition is unanswered too. One lost command thus causes no takeover.
- A node whose last heartbeat was late withholds none, so the 10 s of promise B11 keep their margin.
- A waiter whose own commands stall names nobody, because the whole LUN may be at fault.

**Tests.** `StalledNodeTest`, `StallDetectorTest`, and `307.page_fault_beside_stalled_writer`, which was an expected failure. The mutants are in `waits.toml`.

**Cost.** The stalled node loses its unsynced writes and its locks, and reports that. This includes a stall of all plain writes on the whole LUN, if the waiter sends none.
Every page read counts as a page fault, also one for `sendfile` or a read-ahead. A slot has 4 more bytes, which 0.4.0 ignores.

**Still open.** A helper process that is stopped between the recall and the push (`SizePushTimeoutTest.OpenBugStallAfterTheCommitExceedsTheLeasePeriod`): a kernel call can
block for many harmless reasons, so its duration is no evidence. A stall on both nodes ends only with `io_timeout`.
