# Wrong results that only a kernel change can remove

## Problem

Release 0.3.2 had 70 expected failures that involve the kernel. Each earlier release had answered such a list with more
workarounds, and some of those caused bugs of their own: 966 and 969 did. The question was which of the rest a FUSE daemon can fix at all.

A daemon acts in three ways: it replies to a request, sends a notification, or makes system calls like any process. A limit is
therefore proven if the kernel produces the result without a request, and no notification or system call can precede it in every schedule.
The proofs below were read in Debian's Linux 6.12.124. An independent model tester reached the same verdicts with 6.1.197 and 7.3.11, and made the
measurements. They assume that the promises stay: `MAP_SHARED` works, and peers continue after a node has failed.

## L1: a direct read into a shared mapping can be lost

Bugs 602, 949, 973 and 1180. This is the only one of the six limits that loses data.

A direct read pins its buffer's pages, and fills them later. `invalidate_complete_folio2` (`mm/truncate.c`; `folio_unmap_invalidate` in later kernels) removes a page unless it is dirty or
`release_folio` refuses. It ignores pins, and FUSE has no `release_folio`. The data then goes to a page that belongs to no file.

The node cannot prevent the removal, because `fuse_file_mmap` calls `invalidate_inode_pages2` for each `mmap` of a file with `FOPEN_DIRECT_IO`, without a
request. Without that flag, the node would still have to invalidate pages for a peer. It cannot wait for the read either, because a read from another
filesystem sends it nothing. It does repair its own synchronous reads, whose buffer `/proc` shows.

**Kernel change.** A `release_folio` that refuses a pinned page.

## L2: mapped pages are stale while no process of the node runs

Bug 601. A load through a present page table entry runs no kernel code, and `fuse_abort_conn` (`fs/fuse/dev.c`) touches no inode. So only a running process can remove
the entry. If the node, its helper and its watchdog are all killed or their cgroup is frozen, none is left. Peers cannot tell that host from one without power,
so they would have to block writers for ever after each crash.

**Kernel change.** Invalidate all pages when the connection ends. The frozen case needs an expiry time for pages.

## L3: three kinds of access can see the old end of a file

Bugs 204, 1133, 1137 and 1202. `generic_copy_file_checks` (`fs/read_write.c`), `fuse_direct_IO` and `filemap_fault` each compare the offset with `i_size`, and return before any
request. The node must therefore set the size ahead of time. It does so before a peer's change returns, but a stopped node cannot, and no node can
at the instant of a peer's commit. The watchdog covers part of this by raising the size, but not beside an `O_APPEND` descriptor or a remaining page, where that would give other wrong results.

**Kernel change.** Revalidate the size before reporting the end of the file.

## L4: the file position after racing appends

Bugs 225, 969 and 1013. `fuse_direct_write_iter` takes an append's offset from `i_size`, in `generic_write_checks`, before any request. The node
stores the data at the real end. But the reply, `fuse_write_out`, has only a size, so the kernel advances the position from its own offset. The node could
only refuse the write. That failed 23 to 30 of 40 contended appends (bug 110), and stdio discards its buffer after such an error.

**Kernel change.** An offset in the reply. `fuse_write_flags` should also send `RWF_APPEND`, which would make most of `write_positions.cc` unnecessary.
On Linux 7.3, io_uring advances the position of no descriptor of the volume (bug 226), which no reply can change either.

## L5: `getcwd` on an unresponsive node

Bug 207. `getcwd` (`fs/d_path.c`) walks dentries under RCU, and calls no method of the filesystem. Only a lookup moves a dentry, and a stopped node answers none.
A running node can be late too: `__d_unalias` only tries to take `s_vfs_rename_mutex`, so the move fails during any local rename between directories.

**Kernel change.** None that is small.

## L6: some locks hold on one node only

Bugs 603 and 604, and the remainder of 236.

| lock | why no request is sent |
| --- | --- |
| on a directory | `fuse_dir_operations` has neither `.flock` nor `.lock`, so `fs/locks.c` keeps the lock in the kernel's inode. |
| on a FIFO | `init_special_inode` gives it the operations of a pipe. |
| `F_SETLEASE` | FUSE has no `.setlease`. |
| a futex in a mapping | Its key is a sequence number of the local inode (`kernel/futex/core.c`), and a wakeup calls no filesystem. |

The node could poll `/proc/locks`, but only after the kernel has granted the lock.

**Kernel change.** Add `.flock` and `.lock` for directories.

## L7: a follower's cached size

Bugs 1901 and 1902. `FIONREAD` and a `statx` that accepts cached attributes return `i_size` without a request. [Their page](bug-1901-follower-sizes.md#what-needs-a-kernel-change)
shows that they are right only if each append sends a command.

## The remainder of bug 106: a store beside a hole punch

`fuse_file_fallocate` calls `truncate_pagecache_range` after the reply. It blocks page faults only for DAX, and `fuse_page_mkwrite` sends no request. So a store
to a cached page between the reply and that call is zeroed. The node delays page reads while the caller is runnable. It cannot delay them until the call has returned,
because a page is locked during its read, and the caller's zeroing waits for that lock.

**Kernel change.** Hold `invalidate_lock` across the punch, as the DAX path does.

## What ext4 shares

| bug | behaviour | evidence |
| --- | --- | --- |
| 206 | A vectored read beside a write mixes two versions. | On ext4, 15,579 of 16,134 `preadv` calls did. |
| 709 | A second store to a dirty page does not change the modification time. | On ext4, neither that store nor `msync` did. |
| 227 | A write changes code that is running. | ext4 allowed it for code that `ld.so` had mapped. |
| 226 | io_uring with `O_DIRECT` leaves the file position unchanged. | ext4 left it at 0. |

Bug 1064, a late modification time after a store, was not run on ext4. POSIX allows any time up to the next `msync`.

## Options

| option | result |
| --- | --- |
| More workarounds | Each only narrows a window. Inspecting buffers for L1 already takes 644 lines. |
| Ship a patched FUSE | A 46-line patch ended L1 and the killed case of L2: six cases failed on 6.12.124 and passed with it, with an unchanged node. Debian's 6.12 has FUSE built in, so every host would need a custom kernel. |
| Refuse `MAP_SHARED` | It would end L1, but break `numpy.memmap` and SQLite's WAL mode. |
| **List them, and add no workaround** | Chosen. [Known issues](../docs/manual/known-issues.md) has each condition and what a program can do about it. |
