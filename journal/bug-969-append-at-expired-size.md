# 969: an append takes its position from the watchdog's raised size

**Found by** an independent model tester, as a side effect of the fix of 204.

**Symptom.** A node has a file open for reading, and is paused for 17 s. A process opens the file with `O_WRONLY` meanwhile,
and appends with `RWF_APPEND`. The data is right, but the position is 2^56 + 3, and the next `write` gives `EFBIG`.

**Cause,** by reading. `KernelCache::RunOpen` sets no size for `O_WRONLY`, so it returns before `RestoreExpiredSize` has run.

**Fix.** A writable open waits until the size is lowered. A write with `RWF_APPEND` at the raised size, through an older descriptor, lowers it and fails with `EINTR`.

**Failed attempt.** With the shrink left to the background, Python's repetitions of the write starved it for 18 s.

**Left,** as an independent model tester confirmed. With a finite `RLIMIT_FSIZE`, these appends give SIGXFSZ or `EFBIG` during the pause, which is new for old descriptors. The first write after `fcntl` has set `O_APPEND` succeeds with the wrong position, since stdio would discard its data after `EINTR`.

**Test.** `regression.969.position_after_pause`, whose `new_descriptor` fails on 653f0d1.
`append_with_file_size_limit` is an expected failure.
