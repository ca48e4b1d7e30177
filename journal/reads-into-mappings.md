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

## A writeback that the node has not received

A thread's first read into a mapping was not inspected if its pages were dirty at the thread's previous read. An `mmap` may have queued the first page's WRITE
just as the node replies. Whether that loses data depends on `fuse_writepage_args_page_fill` (fs/fuse/file.c):

- In Linux 6.12, it copies the page before it queues the WRITE. The reply then fills a clean page, which the `mmap` keeps locked until it has removed it.
- Since 6.16 (commit 0c58a97f919c), the page is copied when the node reads the WRITE. One thread receives and replies, so the WRITE is either an event
  before the reply or has the reply's data.

The loss was not reproduced, and the fix has not run on such a kernel. The tests check which reads are inspected.

| option, before 6.16 | verdict |
| --- | --- |
| cache the addresses of a process's mappings | `mremap` changes them without a request |
| retrieve each written page again by `FUSE_NOTIFY_RETRIEVE` | not built; it copies all writeback twice |
| a helper call for every read of a process with a shared mapping | correct; 3.5 to 3.6 ms for a read that took 11 to 15 µs |
| **that, unless a worker thread finds the buffer anonymous in `/proc/TID/pagemap`** | chosen: 54 to 140 µs, against 15 to 19 |

The figures are medians of 1,500 cached reads of 4 KiB, in three alternating runs at a load average of 70 to 100 on 32 cores, so they mostly measure
waits for a CPU. `setarch --uname-2.6` selected the old kernels' path. A vectored read always takes the helper call.
