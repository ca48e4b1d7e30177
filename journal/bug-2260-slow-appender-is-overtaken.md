# Bug 2260: peers overtake a slow appender until its write times out

**Found by** CI. `LimitTest.test_slow_appender_gets_no_eagain` failed in 1 of 9 runs under ASan. Fixed.

**Symptom.** Six nodes open a log, append and close, with a lease period of 8 s. One has 100 ms of latency. Its `write` took up to 15.4 s, and a call fails at 16 s.

**Causes,** from the disk server's trace.

1. The slow node claimed the write lock only after its first attempt. Beside a changing inode, that attempt lasted up to 4 s.
2. A peer that had waited a second for the slow node's recall had an expired view of the claims, and took the lock again.
3. The slow node's recall takes up to 10 round trips, but it kept the lock for 6, and then queued a second time.
4. `CommitIfOld` released the lock after two heartbeat intervals, although `PostponeRelease` had announced a write.

**Fix.** A slow node claims at once if a peer has pushed the file's size to it. Beside a slow peer, a node with recent contention reads the claims before it takes a lock,
at most ten times a second. A slow node postpones a release by 12 round trips, and its age does not release a lock before then. Nothing changes without a slow node.

| real mounts, 4 or 5 clusters on 2 cores | the slow node's longest `write` | calls |
| --- | --- | --- |
| before, with ASan | 15.4 s | 25 |
| causes 1 to 3 fixed, at `-O0` | 10.0 s | 20 |
| all, at `-O0` | 6.9 s | 20 |

The next table is in virtual time, with one seed, 250 ms of latency and the default lease period. Its unit is the slow node's round trip.

| variant | reopening: slow node's mean `write` | its longest step | peers' longest step | kept open: slow node's longest step | peers' longest step |
| --- | --- | --- | --- | --- | --- |
| before | 29 | 59 | 38 | 55 | 44 |
| all but 1 | 16 | 64 | 42 | 42 | 71 |
| all but 2 | 22 | 70 | 57 | 32 | 70 |
| **all** | 11 | 39 | 30 | 38 | 85 |

**Cost.** If all six keep the log open, the slow node now gets its turn every time: 9 appends in 40 s instead of 4, and the peers 24 together instead of 43.
Their longest append doubles, to half of the call's limit at this latency. Bug 1527 stays open.

**Test.** `SharedFilesTest.VerySlowAppenderIsNotOvertaken` limits the mean to 20.
