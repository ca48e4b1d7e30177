# Writes on behalf of a lost lock's holder

## Problem

A holder's own changes fail ([lost-locks.md](lost-locks.md)). In bugs 1501 and 1502, something else sent the write: the page cache, a
kernel thread, or a process that shares a descriptor with the holder. FUSE reports neither `mmap` nor the passing of a descriptor.

## Rules

| sender | has the lost locks of |
| --- | --- |
| a thread, including io_uring's | itself, the handle's opener, and the ancestors of both |
| a thread that has received its descriptor | also each holder that has the file open, and each process that has closed a descriptor of the handle |
| a kernel thread | everybody: it fails for good through a handle that was open at a loss, or that a holder opened |
| a page's writeback | each holder that had the file mapped or open with `O_RDWR` at any page read or has it now, the file's openers, and each process that was seen to map it |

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
| **Search all processes at each writeback, and read the closer's mappings at each FLUSH** | Chosen. A cleared process can receive a lost lock. To map the file, it needed a descriptor, which it still has or has closed. |
| Fail every handle that a holder has | Jobs share a log that their parent has opened. |
| **Fail the handles that a holder has opened** | Chosen. A daemon's opener exits, so an open for writing records its ancestors. |
| **Fail every writer outside the opener's tree if a holder has had the handle** | Chosen since bug 1702. It leaves no passed descriptor unchecked. But after `(job1 & job2 &) >log`, the loss of one job's lock would fail the other's log. |
| Do so if the writer is older than the handle | Release 0.4.0. Such a process cannot have inherited the descriptor, so no job is refused for a shared log. FLUSH names each process that has closed one. |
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

A writeback now searches all processes, so with a lost lock open a store and `msync` took 45 to 64 ms instead of 1.8 to 2.0 ms
(medians of 60, three alternating runs, about 480 processes). Concurrent writebacks share one search.
Without one, every open for writing records the ancestors, and every FLUSH by another thread does. Both use one cache of each process's
parent, so a thread that keeps opening files reads `/proc` once in 200 ms, where it used to do so at each open.

## Cases with a harmless twin

Each twin sends the same requests and shows the same in `/proc`. Release 0.4.0 accepted both, so that other processes kept working. The node
now refuses both, because an error ends with the lost lock, and an overwrite does not.

| case | twin | rule |
| --- | --- | --- |
| The holder passes on a descriptor that no holder has opened, to a process that started after that open (1702). | That process has inherited the descriptor through a parent that has exited, and shares it with the holder as a log. `scm_detach_fds` and `dup_fd` both only take a reference to the file. | Every writer that does not descend from the opener may have received its descriptor. |
| A process inherits a mapping without a descriptor, receives a lost lock, stores to a cached page and unmaps it (1501). | Its parent has stored. `fork` and `fuse_page_mkwrite` send no request, and `munmap` removes the mapping before `fuse_vma_close` writes the page back. | A holder that no page read has inspected counts as a mapper if it has closed a descriptor of the file, or is younger than the open and has a lost lock that its parent lacks. |
| [An orphan of the holder](orphans-of-lock-holders.md) (2440) | any other orphan of its age and cgroup | It counts as a holder. |

One twin is still accepted: a descendant of the opener that is younger than the open. That is every job which shares its parent's log with a holder.

A server that opens a file itself and writes what a holder has sent it is outside the rule, as [the manual](../docs/manual/posix.md#lost-locks) says.
No filesystem or kernel can tell that write from one for another client: the difference is only in the server's memory.

## What is left

- By reading, a writeback's inspection could wait for an `execve` that waits for that writeback. It then refuses the page after 30 s.
  `113.unsynced_stores_of_successor.execve` tries that, and passes on Linux 6.12 and 7.3.
- While a lost lock is open, an `execve` that closes an `O_RDWR` descriptor waits 1 s for the read of its mappings.
