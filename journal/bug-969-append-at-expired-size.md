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

**Later.** The watchdog reads the limit of the last writable opener again when it raises the size. `limit_set_after_open` was an expected failure, and passes.

**Left.** A limit is unknown if it is set after the raise, or after the open by any other thread than the last opener, or if that thread has ended. `limit_set_after_opener_has_ended` is an expected failure.
The kernel checks the limit before any request, and does not say which processes have a descriptor.
The first write after `fcntl` has set `O_APPEND` succeeds with the wrong position, since stdio would discard its data after `EINTR`
(`append_mode_set_after_open` is an expected failure).

## The watchdog raised the size again after the open

**Found by** an independent model tester: `position_after_pause.new_descriptor` gave `EINTR` in 3 of 96 runs under load.

**Cause.** The watchdog repeats its raise every 250 ms until the node renews the expiry time. The node copied that time once per heartbeat interval. After a pause, the copy ran
before the first heartbeat had completed, so the raises went on for another interval. One could fall between the `open` and the append.

**Fix.** A writable open waits until the expiry time is renewed, and only then lowers the size. Each open and create copies the time. By reading, the watchdog could also take a renewed time for the
one that had expired, because it read it twice. It now reads it once.

**Rejected.** Copying the time without a wait leaves the same race while the heartbeat is in flight. A wait without a limit would fail writable opens on a full thin pool, where heartbeats fail.

**Test.** `open_before_first_heartbeat` waits 0.3 s between the two calls. It failed in 2 of 2 runs without the fix.

**Cost.** None on a healthy node. While its last heartbeat is over 13 s old, a writable open waits for up to two heartbeat intervals. If none succeeds by then,
its `RWF_APPEND` can give `EINTR`, as for an older descriptor.

## Why the rest stays open

The watchdog could spare every file with a writable handle. These cases would end, but a paused node would then report the old end of each file that is open with `O_RDWR`
(bug 204), which `204.writable_descriptor_with_file_size_limit` forbids. That silently shortens a copy, whereas these cases leave the stored data right.
