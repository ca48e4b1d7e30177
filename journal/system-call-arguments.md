# Reading a caller's system call from /proc

## Problem

Four results were silently wrong because a FUSE request lacks an argument of its system call.

| call | result before |
| --- | --- |
| `pwritev2` with `RWF_APPEND` from three nodes | 50 of 150 appended bytes survived |
| `pwritev2` with `RWF_NOAPPEND` | appended |
| an 8 MiB read beside a peer's writes | 30 of 30 reads were torn |
| `open` of a FIFO with mode 0000 | succeeded |

`/proc/TID/syscall` has the arguments. The aim was to read it only when the answer can differ.

| use | `/proc` is read only if |
| --- | --- |
| `WritePositions` | the offset is not the file's size, and either the handle has `O_APPEND` or the kernel may have cached that offset as the size since the handle's previous write |
| `SplitReads` | the read starts where the thread's previous one ended, and the file has changed during its last two reads |
| `CheckFifoPermission` | a user other than root has looked up a FIFO |
| `PredictWalk` | a node without a read lease has a key for the directory (last-lookups.md) |

## Options

| option | verdict |
| --- | --- |
| Read the count at every 1 MiB READ, as a prototype did | It is on every streaming read, and misses `readv`. The call's start offset identifies a later part afterwards; for `read` it is the position in `fdinfo`, which advances only on return. |
| Read the flags at every overwrite of a file that was not created here, as that prototype did | It is on every page that a database writes. |
| Pin the first part's version | Readers would have to write to the LUN. Blocks are rarely reused within a read, the checksum shows it, and the call is then short. |
| `default_permissions` for FIFOs | A GETATTR per path component, for every call. |
| Read `/proc` on the event loop | The read waits for a process in `execve`, which waits for its own asynchronous requests. It runs on a worker, with a timeout. |

The file says "running" until the caller sleeps, which on a busy host can take any time. A limit on that time would
turn an append into an overwrite under load. So the limit is on the caller's CPU time: a thread that has run for 10 ms
is not waiting for this request.

The first version read the current contents for every part, and only then went back to the first part's version.
Each part so waited for a continuous writer: an 8 MiB read took 4 to 9 of the writer's 1 s turns. Once the file is
known to be changing, the inspection now comes first.

## What remains

AIO, io_uring and `openat2` keep their arguments in memory, not in registers. Reading that memory can fault on this
very mount. 32-bit programs have other call numbers. These callers, and those that the node may not trace, behave as before.
A `readv` of more than 256 small buffers is not isolated if its own node has uncommitted writes to the file.
