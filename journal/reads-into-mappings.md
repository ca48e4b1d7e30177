# A read whose buffer is a shared mapping

**Problem.** Every `read` of a mount is direct I/O: the kernel pins the buffer's pages and fills them later. `invalidate_inode_pages2` ignores
pins, so the data can go to pages that no longer belong to the file. `file.readinto(numpy.memmap(...))` is such a read. On 4876f56, 2 of 12 reads of
1 MiB were lost beside a peer that read the mapped file, and 3 of 12 beside a local process that opened and mapped it.

| option | verdict |
| --- | --- |
| drops wait for running reads | the pin precedes the request by any time, and the read may wait for the peer that waits for the drop |
| keep pages at `open` | the kernel also invalidates at each `mmap`, without a request |
| fail a read that overlapped a drop | the node does not see the pin, so it would fail intact reads too |
| detect pinned pages | no interface shows them |
| **store the data through the caller's page table before the reply** | chosen: 0 of 12 in both cases |

The helper finds the buffer in `/proc/TID/syscall` and `maps`, writes each page with `process_vm_writev`, and reads it back, because that call pins too.

Inspecting every read would slow all readers on a node with one SQLite index mapped. Pinning dirties a page, so a loss follows a writeback. A thread is
inspected only if a writable page was read or written back, or a mapped file opened, since its last inspection; during a drop; or if it has ever read into a mapping.

## What needs a kernel change

`O_DIRECT` reads of another filesystem, asynchronous reads, and reads by a caller that the node cannot inspect. In Linux 6.12:

- `invalidate_complete_folio2` (mm/truncate.c) removes every clean folio, and by design ignores its reference count, which holds the pins.
- `fuse_file_mmap` (fs/fuse/file.c) calls `invalidate_inode_pages2` for a `FOPEN_DIRECT_IO` file without a request, so the node cannot defer it.
- Another filesystem's read sends the node nothing. `fuse_read_in` has no buffer address, and an asynchronous caller's registers no longer hold it.

## What does not

A thread's first synchronous read into a mapping can be lost, if its pages were dirty at the thread's previous read, and another process's `mmap` has started to
write the first of them back just as the node replies. This was not reproduced, and is not fixed. Inspecting every read of a process that has a shared mapping of the
mount would close it, for a helper call per read in every SQLite WAL client. That cost was not measured.
