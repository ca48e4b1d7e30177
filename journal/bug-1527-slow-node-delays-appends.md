# Bug 1527: one slow node makes its peers' appends take a minute

**Found by** an independent model tester. Fixed for a node that opens the log for each append; it changes no result.

**Symptom.** Eight nodes open a log, append and close about once a second. With 1 s of extra latency on one, the longest append of the others took 50 to 71 s, and some timed out.

**Cause,** from a trace in virtual time. The slow node held the size key for 20 to 50 s per append, most of it while it queued for the write lock. Meanwhile each
peer's write paid two recalls of 5 to 7 s. It queued up to three times, because it released the lock after its open, and again during the recall before its write.

| attempt | result |
| --- | --- |
| The size counter and watchers | No change: each append changes the size, and no descriptor lives long enough for a watch. |
| **Keep the lock for 6 round trips after the open and during that recall, by the heartbeat's delay** | Kept. At 100 ms of latency, the slow node's `write` took 0.2 to 6.2 s in 16 calls, instead of 0.2 to 12.9 s in 18. At 1 s the tester's script still fails. |
| **A slow node also keeps a lock that its `write` has just taken** | Kept. A trace showed a release that started before the recall and took the mutex during it, which cost 2.5 s of a write of 8 s. In 12 calls each on a loaded machine, `write` took 0.2 to 8.5 s instead of 2.2 to 12.6 s. `SlowWriterTakesTheLockOncePerWrite` shows it. |
| A slow node's open always takes the lock before the key | Dropped. In virtual time the peers made half as many appends again, but their longest took 38 s instead of 32. |

**Why no turn is short enough.** An append needs about 15 round trips of the slow node during which peers wait for its lock or its key, and its claim holds them back for several more.
Removing the key would make the position after an append wrong.

**Test.** `SharedFilesTest.SlowAppenderKeepsTheLockFromItsOpenToItsWrite`, with the mutant `release_postponed_for_write`.

[Bug 2260](bug-2260-slow-appender-is-overtaken.md) later widened the margin at 100 ms of latency.

## The slow node yields

At 1 s of latency, one turn of the slow node blocks its peers for most of a lease period, so either it or they must get `ETIMEDOUT`. Its `open` for writing now waits until the file has been
unchanged for a quarter of a lease period, before it takes any key or lock. That applies only if its last heartbeat and a read of the inode both took a fortieth of the lease period and
at least 0.5 s, and half of the nodes' heartbeats were 8 times as fast.

| the tester's script | healthy nodes | slow node |
| --- | --- | --- |
| before | the longest append took 50 to 71 s, and some timed out | |
| after, one run | none of 433 failed, and the longest took 1.8 s | 2 of 5 attempts failed |

**Rejected.** A takeover of the slow node costs its locks and unsynced writes, makes its peers wait 16 s, and repeats after each rejoin.

**Cost.** The slow node starves while its peers keep changing the file. Its open of any other file for writing takes one more read.

**Test.** `SharedFilesTest.NodeWithExcessiveLatencyYieldsToOtherAppenders`, with the mutant `slow_open_yields`.

**Still open** if the slow node already has the file open, because it must keep its size key: `SharedFilesTest.OpenBugOpenDescriptorOfSlowNodeDelaysAppenders`.
