# Sizes and pages that the kernel uses without asking

**Problem.** A script of 46 cases compared three mounts with a local filesystem: 1 passed, 43 gave a
wrong result without an error, 1 raised SIGBUS and 1 was not run. This entry covers the cases that one
node can fix without a new protocol or record. Afterwards 14 pass, 31 are wrong and 1 is not run.

Everything ran on one virtual machine with a modified Linux 7.3, on a disk server with `--memory`.
Nothing was run on a distribution's kernel. Verdicts without a result are reasoned.

## The kernel's own truncation

fuse-assumptions.md refused a truncation that follows a failed WRITE. A write that fails with EFAULT sends
no WRITE, and it emptied a file that a peer had synced. By the kernel's source, so do ENOMEM and an earlier
writeback error.

| option | verdict |
| --- | --- |
| accept a truncation whose thread's previous request was any GETXATTR | `open` with `O_TRUNC` ends with such a request and no SETATTR, and is the usual call before a write |
| count only the size query of `security.capability`, except the one after `O_TRUNC` | chosen: `TruncationFilter` |

A kernel that stopped sending the query would fail every `ftruncate` with EAGAIN, which the tests show at once.

Callers outside the node's PID namespace all have thread id 0, so their queries are counted per file. With
the node under `unshare --pid`, four threads opened and truncated one file 800 times. No call failed without
`O_TRUNC`. With it, one `ftruncate` failed with EAGAIN. The alternative there is silent data loss.

## Raising the kernel's size

| option | verdict |
| --- | --- |
| rely on the GETATTR reply | the kernel drops it if a LOOKUP's reply overtakes it, and `lseek(SEEK_END)` was stale |
| make LOOKUP wait for the writer | holds a directory's lock while a dead node is awaited |
| answer OPEN with ESTALE, to get another LOOKUP | the kernel retries once, and a file can grow again |
| `NOTIFY_STORE` of the real last byte | waits for the page, and can then overwrite a newer store |
| `NOTIFY_STORE` from an unreadable address | chosen: the size changes and no page does |
| send it before every reply | two threads for each `open` and `stat` of a tile |
| send it only above a lower bound of the kernel's size | chosen: `KernelCache` |

- **Pages are dropped before the push.** The kernel crops writeback to its size. When a GETATTR reply raised the
  size first, the zeros of a dirty last page overwrote a peer's append. A LOOKUP reply can still do that.
- **A truncation cancels older pushes and waits for them**, or the kernel's size would be too large. A push
  can wait for a page whose writeback the truncation has suspended, so that wait ends after 1,000 polls of 1 ms.
  The size is raised before the page is locked, so only a thread that has not run by then pushes late.
  Kernel stacks showed that cycle with six threads on one mapped file: 2 of 209 truncations took 1.1 s.
- **Up to 32 notifications run at once.** With one, a page that waits for a dead node would delay `stat` of other files.
- **OPEN makes a peer's writer commit**, unless it has `O_WRONLY` or `O_TRUNC`. It holds no directory lock. The size of
  a file without such a writer comes from the read that OPEN already made.
- **A lock that the node gains reads the inode.** Doing so only for mapped files would miss `flock` followed by
  `mmap` or `sendfile`. If the read fails, the request unlocks its range and fails with EIO.

The exit guard's process now also starts on a node that sees a peer extend a file.

Three alternating runs of 1,000 publishes, reads and lock pairs could not resolve a cost: on a machine with a load
average of up to 457, a publish took 591 to 1,846 µs before and 499 to 1,772 µs after. A test checks instead that
publishing and reading send no notification.

## rename and link of a mapped file

Both first drop the pages of a file that has pages and a handle with `O_RDWR`, which writes the dirty ones back.
A failed writeback makes them fail with EIO. The first version let that writeback wait for a dead peer's write lock
under the directory's lock. The peer is now asked to commit first, with the time limit of `rename`.

## Two kernel inodes for one file

rename-lookups.md gives a new node id when a thread's consecutive lookups find one inode, which a `link` that
fails with EEXIST also causes. If the file has several links and is open, or is not a regular file, the node now
looks the first name up again, and keeps the id if that name still refers to the file. A peer that renames such a
file away and back between the three lookups defeats the check, until `rename` advances the change time.

## Not changed

| defect | options |
| --- | --- |
| `posix_fadvise(WILLNEED)` counts as a mapping | its READ equals that of a page fault. `/proc/TID/syscall` would tell them apart, but a later mapping uses those pages without any request, so they must count |
| a FIFO's mode bits | the kernel sends no OPEN. `default_permissions` adds a GETATTR per path component. Denying the LOOKUP also denies `stat`, `rename` and `unlink` |
| `sync`, `syncfs` and `umount` do not wait | a `fuseblk` mount gets SYNCFS on 7.3 and a synchronous DESTROY. It changes the type to `fuseblk.diskbound`, and needs root and a block device that the kernel opens exclusively, which a container may lack. Committing every write would need neither, at a commit per write |
