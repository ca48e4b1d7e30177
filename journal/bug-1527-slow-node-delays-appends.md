# Bug 1527: one slow node makes its peers' appends take a minute

**Found by** an independent model tester. **Open** at 1 s of latency; it changes no result.

**Symptom.** Eight nodes open a log, append and close about once a second. With 1 s of extra latency on one, the longest append of the others took 50 to 71 s, and some timed out.

**Cause,** from a trace in virtual time. The slow node held the size key for 20 to 50 s per append, most of it while it queued for the write lock. Meanwhile each
peer's write paid two recalls of 5 to 7 s. It queued up to three times, because it released the lock after its open, and again during the recall before its write.

| attempt | result |
| --- | --- |
| The size counter and watchers | No change: each append changes the size, and no descriptor lives long enough for a watch. |
| **Keep the lock for 6 round trips after the open and during that recall, by the heartbeat's delay** | Kept. At 100 ms of latency, the slow node's `write` took 0.2 to 6.2 s in 16 calls, instead of 0.2 to 12.9 s in 18. At 1 s the tester's script still fails. |
| **A slow node also keeps a lock that its `write` has just taken** | Kept. A trace showed a release that started before the recall and took the mutex during it, which cost 2.5 s of a write of 8 s. In 12 calls each on a loaded machine, `write` took 0.2 to 8.5 s instead of 2.2 to 12.6 s. `SlowWriterTakesTheLockOncePerWrite` shows it. |
| A slow node's open always takes the lock before the key | Dropped. In virtual time the peers made half as many appends again, but their longest took 38 s instead of 32. |

**Why it stays.** An append needs about 15 round trips of the slow node during which peers wait for its lock or its key, and its claim holds them back for several more.
Removing the key would make the position after an append wrong.

**Test.** `SharedFilesTest.SlowAppenderKeepsTheLockFromItsOpenToItsWrite`, with the mutant `release_postponed_for_write`.

[Bug 2260](bug-2260-slow-appender-is-overtaken.md) later widened the margin at 100 ms of latency.

## Undone fix: the slow node yields (commit 00589085)

At 1 s of latency, one turn of the slow node blocks its peers for most of a lease period, so either it or they must get `ETIMEDOUT`. In this attempt, a node whose commands took over 0.5 s,
and far longer than its peers', opened a file for writing only once it had been unchanged for 5 s.

| load | healthy nodes | slow node |
| --- | --- | --- |
| the tester's script, one run | none of 433 appends failed, and the longest took 1.8 s | 2 of 5 attempts failed |
| 510 ms of latency, and a peer that appends every 3 s (bug 3744, found by an independent model tester) | | every `open` timed out; it took 5 s before |

It replaced a delay with starvation, and did nothing for a log that stays open. A limit on its wait would only postpone the slow node's turn. Yielding only to a file that changes
in each of the slow node's round trips was not tried. A takeover of the slow node would cost its locks and unsynced writes, and repeat after each rejoin.

**Expected failure.** `SharedFilesTest.OpenBugOpenDescriptorOfSlowNodeDelaysAppenders`.
