# Writes on behalf of a lost lock's holder

## Problem

A holder's own changes fail ([lost-locks.md](lost-locks.md)). In bugs 1501 and 1502, something else sent the write: the page cache, a
kernel thread, or a process that shares a descriptor with the holder. FUSE reports neither `mmap` nor the passing of a descriptor.

## Rules

| sender | has the lost locks of |
| --- | --- |
| a thread, including io_uring's | itself, the handle's opener, and the ancestors of both |
| a kernel thread | everybody: it fails for good through a handle that was open at a loss, or that a holder opened |
| a page's writeback | each holder that had the file mapped or open with `O_RDWR` at any page read, and the file's openers and page readers |

The last rule rests on the kernel: `mmap` of a direct-I/O file drops its cached pages. So a page read separates each new mapping from
its first store, even if another process causes that read.

## Options

Only the chosen ones were built.

| option | verdict |
| --- | --- |
| Refuse every writeback while a lost lock is open | It needs no `/proc`, but is bug 113: unrelated programs lose their stores. |
| Inspect only the thread of each page read | It misses a page that the descriptor's sender reads first; see `page_cached_by_sender`. |
| Read the holders' mappings at the writeback | `munmap` has removed the mapping by then. |
| **Inspect all holders at each page read** | Chosen. The search for holders skips the processes that the last one cleared. The inode number of `/proc/PID` reveals a reused id. |
| Fail every handle that a holder has | Jobs share a log that their parent has opened. |
| **Fail the handles that a holder has opened** | Chosen. A daemon's opener exits, so an open for writing records its ancestors, unless the node has no locks. |
| Apply only that rule to loop devices | It spares unrelated images, but misses a device that was attached before the lock or by a service. |
| Refuse a loop device once a peer has written its file | The successor reads before it writes, so a stale write in between still corrupts the image. |
| **Refuse all kernel threads on older handles** | Chosen. An unrelated image gets errors, as after a failure of its disk, and keeps its synced data. |

The refusal of kernel threads outlasts the lost lock, because the filesystem in the image writes its cache later, at the latest when it
is unmounted. A holder that is killed during the pause can release its lock before the node notices the takeover, so a lock that is still
listed on the LUN counts as lost.

## Cost

No rule sends a command. These are the times of an unrelated process: three alternating runs on a loaded 32-core machine with about
600 processes, on the disk server. Without a lost lock, they did not change.

| while a lost lock is open | before | after |
| --- | --- | --- |
| page fault on a file that is open with `O_RDWR`, median of 200 | 1.1 to 1.2 ms | 6.5 to 6.8 ms |
| store and `msync`, median of 200 | 5.6 to 5.7 ms | 6.8 to 6.9 ms |
| filling and syncing a mapping of 64 MiB | 0.69 to 0.72 s | 2.0 to 2.2 s |
| `pwrite` of one byte, median of 500 | 1.1 to 1.2 ms | 1.1 to 1.2 ms |

While the node has any lock, recording the ancestors added 0.16 to 0.42 ms to an open for writing and its close, which took 4.6 ms.
That runs on the event loop, so each thread's ancestors are now cached for 200 ms. In three more runs, the pair then took 4.4 to 4.6 ms,
against 4.5 to 4.8 ms without the rules.

## What is left

- A process outside the holder's tree that opens the file itself, as a server does for a client, is another process.
- By reading, a writeback's inspection could wait for an `execve` that waits for that writeback. It then refuses the page after 30 s.
  `113.unsynced_stores_of_successor.execve` tries that, and passes on Linux 6.12 and 7.3.
- An opener whose process has exited is unknown if the node had no lock at that open. Otherwise, its former ancestors count only for
  the lock descriptors that existed at that open ([bug 1703](bug-1703-daemon-detached-before-lock.md)).
- A process is missed if it receives the lost lock after a search has cleared it, has neither opened the mapped file nor read
  a page of it, and stores only to pages that others have read.
