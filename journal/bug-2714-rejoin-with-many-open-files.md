# Bug 2714: a node with 15,000 open files hung after a pause

**Found by** an independent model tester of 0.4.0.

**Symptom.** After its rejoin, the node used a full core for over a minute, and calls timed out.

**Cause.** The report blamed pins that outlast the permits of `RestoreExpiredSize`. A profile showed that most work never took those permits. `KeyHolder::StartSession` ran the handlers of all
keys at once. Each found its size expired, started a shrink of its own, and polled every 2 ms in two tasks. Each shrink also searched all handles of the node.

**Fix.**

- 64 handlers of each kind run at a time.
- A push leaves an expired size of a read-only file to `RestoreExpiredSize`.
- `EndPinWithoutPages` waits for an event, and a file lists its own readable handles.
- Each key write visited its whole row three times. Beyond 1,024 keys in a row, a write now only adds the new keys (`KeyRow::ExtendList`). Shorter rows still take that time: 38% of the node's profile early in 150,000 opens.

These were not measured apart. One run each, with 1 ms of latency, on a machine whose cores were overcommitted about five times:

| open files | | first new file, from `SIGCONT` | later ones | the node's memory |
| --- | --- | --- | --- | --- |
| 15,000 | before | none within 25 s | | 105 MB, then 518 MB |
| 15,000 | after the first three changes | 1.2 s | 0.01 to 0.14 s | 104 MB, then 132 MB |
| 150,000 | after | **10.9 s**, about 8 s after the rejoin | 0.03 to 1.2 s | 501 MB, then 737 MB |

**Missed.** The aim was 5 s also for 150,000 files. The node got 5.7 s of CPU time in the first 13 s, and 47% of a profile in that time was `RecordExpiredSize` and its searches of a `std::map`.
A quiet machine was not tried. The refresh of all sizes had not ended after two minutes, and kept the node at half a core. An expired size causes requests, but a file with an `O_APPEND` handle has none,
so its old size now lasts until its key's turn. The next steps would be to refresh those first, and to record only the sizes that a pass of the watchdog has newly raised.

**Tests.** Case 2714, `KeyOverflowTest.RejoinRefreshesTheSizesOfAFewFilesAtATime`, and `LongKeyRowTest` with its mutant.

## Second round

A profile of the 8 s after `SIGCONT`, with 150,000 files, had 63% in `KernelCache::FindFile`. Each file was recorded only once, but each of its searches missed the cache at most levels of the map.
The node noticed its takeover only afterwards, and its first new file took 12.6 s and 4.9 s of CPU time, at a load average of 250. The entry of a node id now points to its file.

**The gain at 150,000 files is unmeasured,** because that many descriptors disturb the host's other tests. With 40,000, the first new file took 1.4 s before and after, and 0.7 against 0.5 s of CPU time, in one run each.

The kernel cannot be given an expired size for a file with an appender, so such a file was stale until its key's turn. The size keys of writable handles are now restored first
(`RejoinRefreshesTheSizesOfAppendersFirst`, with its mutant).

**Left open.** Each expired size still takes a page key, about four reads and several calls into the kernel, 16 files at a time. On that host, the node restored about 150 a second.

## 150,000 files in virtual time

The fixture of `ManyExpiredSizesTest` runs the real `KernelCache` on a kernel that has only sizes, so it needs no descriptors. The node stalls for two lease periods, and all sizes expire.
A round trip takes about 0.5 ms. These are single runs with a larger `kFileCount` and LUN, from the end of the stall. The CPU times include the simulated LUN and the peer.

| open files | first new file, synced | CPU time until then | all sizes restored | CPU time until then | reads | writes |
| --- | --- | --- | --- | --- | --- | --- |
| 15,000 | 27 ms | 0.14 s | 2.0 s | 7 s | 105,234 | 14,961 |
| 150,000 | 33 ms | 1.7 s | 19.7 s | 92 s | 1,050,550 | 148,230 |

So the node works within 5 s if it gets a core, and the restoration grows about linearly. **That was not confirmed on real mounts,** where the watchdog, the helper and the kernel also take CPU time.

The restoration stays at 7,500 files a second. More than 16 at a time was not tried: at 0.5 ms of CPU time per file, a real node is probably limited by its core first.
At 15,000 files, a quarter of that is `KeyRow::UpdateOverflow`. The rest of the way needs a shrink without a page key, which is a change of the protocol.

**Tests.** `NewFileDoesNotWaitForTheSizes`, and the expected failure `OpenBugFewerThan30000SizesAreRestoredPerSecond`.
