# System calls that take several requests

Superseded by [calls-wait.md](calls-wait.md).

EAGAIN promises that a call had no effect. `Filesystem` keeps that promise for one request, but the kernel
combines the results of several.

| call | finding | change |
| --- | --- | --- |
| synchronous `write` above 1 MiB | the kernel returns a short count (by reading) | none |
| `copy_file_range`, `open` with `O_TRUNC` | one request has the whole effect (by reading) | none |
| asynchronous write | an 80 MiB append returned EAGAIN when its later parts timed out | EIO for a request that may be a part |
| `close` | it returned EAGAIN, with the descriptor closed and the writes still buffered | EIO |

No request says that it is a part. `SplitWrites` takes a request for one if it continues the same thread's
previous request, and that one is still running or was a full-size request with `O_APPEND` or `O_DIRECT`.
Consecutive synchronous appends of 1 MiB therefore get EIO where EAGAIN would be right. It misses a part whose
predecessor has already ended and either had neither flag or was split at 256 small buffers. Turning off
`FUSE_ASYNC_DIO` would be exact, but `io_submit` would then run one request at a time, for reads too.

## A directory that is replaced between LOOKUP and RMDIR

The kernel marks the directory that it looked up as removed, although a peer has only moved it.
`ReplacedDirectoryTest` reproduces that for `rmdir` and for the target of `rename`. A new node id would repair
paths, but not descriptors and working directories. So the request names the inode that it expects, and fails
with ESTALE, after which the kernel repeats the call. It does so only once, so the second attempt removes
whatever is there and retires the node id.

## SIGTERM after `umount -l`

libfuse unmounts by path, and so removed a later mount. The node now compares the device number at that path
with its own. If they differ, it gives libfuse a descriptor without a connection, which libfuse only closes.

## Not fixed: a write that waits for a dead node

`write`, `ftruncate`, `fallocate` and `fsync` hold the file's kernel lock while they wait for a takeover. A
local `unlink`, `rename` or `link` of that very file then waits in the kernel with the directory's lock, and
sends no request that the node could refuse. These options were rejected by reasoning:

| option | verdict |
| --- | --- |
| Fail the write with EAGAIN after a second | Programs do not repeat `write` on a regular file, so a peer's crash would fail jobs that now only wait. |
| `FOPEN_PARALLEL_DIRECT_WRITES` | The lock is still held shared, and `unlink` needs it exclusively. |
| Give the lookup a new node id while a write is stalled | A lookup does not say that it is for `unlink`. An `open` would get a second kernel inode, with a separate page cache and no exclusion between large appends. That trades a delay for wrong data. |
