# Bugs 2554 and 2503: two nodes held one lock relative to `SEEK_END`

**Found by** two independent model testers of 0.4.0.

**Symptom.** Two nodes requested the same exclusive range at `SEEK_END`, and both got it. One of them had a descriptor with plain `O_WRONLY`, or asked during an outage.

**Cause.** The kernel adds its cached size to the offset. A write-only handle has no size key, so that size was old. In an outage, the watchdog had raised it.

**Fix.** The node reads `l_whence` of every `fcntl` lock from the caller, and adds the file's size itself (`ResolveLockOffset`).

| option | verdict |
| --- | --- |
| Also a size key for every handle | Built, and undone: see below. |
| Only that size key | Rejected. The size is also wrong during a deferred shrink, a stall, and after a failure of any node. |
| Read `l_whence` only if the size may be wrong | Rejected. The list of those states was the guess that had failed. |
| Refuse the request with `EINTR`, so that the kernel repeats it | Rejected by reading: `fuse_setlk` turns that into `ERESTARTSYS`, which reaches a program without a signal. |

**Test.** `regression.2554.*`.

**Cost.** Each `fcntl` lock reads `/proc/TID/syscall` on a worker.

**What remains.** The kernel itself refuses an offset that its old size makes negative. So after a peer's growth, a lock of the last bytes through a write-only descriptor can give `EINVAL`
(`last_record_through_write_only_descriptor`).

## The size key for write-only handles

The commit "Keep the kernel's size exact for every open file" gave every handle the key. That ended this `EINVAL`, the wrong position after a first `RWF_APPEND` (bug 225), and bug 904 for created files.
A publish stayed at 10.4 round trips and 4 CAWs, and went from 10.4 to 11.2 reads.

The wrong guess was that command counts were the whole cost. Each holder of the key must answer a recall before any change of the size, so a failed node with a write-only descriptor blocked its peers until its takeover.
13 fault tests failed. A failed waiter for a lock file that a shell had opened with `>` delayed every peer's `open` by 16 s (bug 3142, `regression.3142.*`). The key was undone, because the results that it corrected leave the stored data right.

A key for which peers wait only briefly would avoid those delays. It was not built: it needs a clock, and every node that extends a file beside a peer's write-only descriptor would commit each write.
Even with [the cheaper push](cheap-size-pushes.md), that allows 240 writes a second instead of 30,000.

## Why no exact fix is free of those waits

`FIONREAD`, a cached `statx`, the position of a first append and the check of a `SEEK_END` offset read the kernel's size without a request. So that size must change before the peer's call returns.
A peer cannot tell a slow node from a failed one, so it must wait for each node with such a descriptor, up to its takeover, or leave the size old. That holds however it finds those nodes.
The search by creation stamp that [ended bug 904](bug-904-descriptor-after-peer-chown.md#write-only-creations) costs a publish nothing, but would bring back these waits, and a commit for each growing write.
