# 969: an append takes its position from the watchdog's raised size

**Found by** an independent model tester, as a side effect of the fix of 204.

**Symptom.** A node has a file open for reading, and is paused for 17 s. A process opens the file with `O_WRONLY` meanwhile,
and appends with `RWF_APPEND`. The data is right, but the position is 2^56 + 3, and the next `write` gives `EFBIG`.

**Cause,** by reading. `KernelCache::RunOpen` sets no size for `O_WRONLY`, so it returns before `RestoreExpiredSize` has run.

**Fix.** A writable open waits until the size is lowered. A write with `RWF_APPEND` at the raised size, through an older descriptor, lowers it and fails with `EINTR`.

**Failed attempt.** With the shrink left to the background, Python's repetitions of the write starved it for 18 s.

**Test.** `regression.969.position_after_pause`, whose `new_descriptor` fails on 653f0d1.

## `RLIMIT_FSIZE`

**Found by** an independent model tester. With a finite limit, these appends gave SIGXFSZ or `EFBIG` during the pause, because the kernel checks the limit before any request.

**Fix.** The node reads the limit of each writable opener. The watchdog raises the size only to the highest power of two up to half of the lowest limit.

**Rejected.** Holding the inode lock while the size is raised would give every append the right position. But in an outage, writers would then wait for that lock uninterruptibly, and beyond `io_timeout`.

**Test.** `append_with_file_size_limit` fails without the fix. `regression.204.writable_descriptor_with_file_size_limit` checks that reads still wait.

**Cost.** One `prlimit` call per writable open. Bug 204 returns for offsets beyond that lower size, which is over a quarter of the limit.

**Left.** A hidden caller's limit is unknown, and so is one that is set after the open or belongs to another process (`limit_set_after_open` is an expected failure).
The first write after `fcntl` has set `O_APPEND` succeeds with the wrong position, since stdio would discard its data after `EINTR`
(`append_mode_set_after_open` is an expected failure).
