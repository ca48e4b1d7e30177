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
