# Bugs 2554 and 2503: two nodes held one lock relative to `SEEK_END`

**Found by** two independent model testers of 0.4.0.

**Symptom.** Two nodes requested the same exclusive range at `SEEK_END`, and both got it. One of them had a descriptor with plain `O_WRONLY`, or asked during an outage.

**Cause.** The kernel adds its cached size to the offset. A write-only handle had no size key, so that size was old. In an outage, the watchdog had raised it.

**Fix.** Both of these:

- Every handle holds the size key. That also corrects the position after a descriptor's first `RWF_APPEND` (bug 225), and its `FIONREAD`.
- The node reads `l_whence` of every `fcntl` lock from the caller, and adds the file's size itself (`ResolveLockOffset`).

| option | verdict |
| --- | --- |
| Only read `l_whence` | Rejected. The kernel refuses the last byte of a file with `EINVAL`, without a request, if its own size is 0. |
| Only the size key | Rejected. The size is also wrong during a deferred shrink, a stall, and after a failure of any node. |
| Read `l_whence` only if the size may be wrong | Rejected. The list of those states was the guess that had failed. |
| Refuse the request with `EINTR`, so that the kernel repeats it | Rejected by reading: `fuse_setlk` turns that into `ERESTARTSYS`, which reaches a program without a signal. |

**Test.** `regression.2554.*`, and `225.write_only_descriptor`.

**Cost.** Each `fcntl` lock reads `/proc/TID/syscall` on a worker. A create takes its size key from a batch: by `bench/command_costs`, a publish stays at 10.4 round trips and 4 CAWs,
and goes from 10.4 to 11.2 reads and from 4.1 to 4.2 writes. By reading, those reads are the two a second of a node with a size key (bug 1133), at one publish per 0.2 s.
A file that a peer has open with `O_WRONLY` now grows as slowly as with `O_RDWR` (bug 1523), and a node with such a handle delays its `evict` as a reader does.
