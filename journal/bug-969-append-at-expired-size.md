# 969: an append takes its position from the watchdog's raised size

**Found by** an independent model tester, as a side effect of the fix of 204.

**Symptom.** A node has a file open for reading, and is paused for 17 s. A process opens the file with `O_WRONLY` meanwhile,
and appends with `RWF_APPEND`. The data is right, but the position is 2^56 + 3, and the next `write` gives `EFBIG`.

**Cause,** by reading. `KernelCache::RunOpen` sets no size for `O_WRONLY`, so it returns before `RestoreExpiredSize` has run.

**Open.** No fix has been tried; such an open should wait for that restoration. The fix of 204 stays, since its false end of
file was silent.

**Test.** `regression.969.position_after_pause` is an expected failure.
