# What the mount assumes about Linux and libfuse

A second review, after assumption-review.md, by a reader who had not written `src/fuse` or
`src/filesystem`. The sources were `fs/fuse` and the VFS of Debian's Linux 6.12, the parts of its 6.1
that are named below, and libfuse 3.14.0 and its development branch. Unless stated otherwise,
experiments ran on two mounts under Linux 7.3 with libfuse 3.14, on a disk server with `--memory`.
The source of 7.3 was not read, and nothing was run on 6.12.

After the changes, `tests/posix` ran in an emulated guest with Debian's 6.1 until a time limit ended it
in the rename races. Of the first 48 tests, the new ones for writes, `chmod`, links and mapped locks
among them, 46 passed. The other two copy `/bin/true`, which is BusyBox there.

## Mismatches

| assumption | fact | seen | change |
| --- | --- | --- | --- |
| a truncation comes from a system call | when an asynchronous write beyond the cached size fails, `fuse_direct_IO` truncates the file to that size | one node's failed `io_submit` emptied a file that the other had written and closed | the truncation is refused, see below |
| the kernel sends one WRITE of a file at a time | it sends all parts of an asynchronous write at once, and a small part needs fewer free blocks than a large one | an append of 16 MiB and one byte succeeded with wrong contents | appends through one handle run in order of arrival |
| nobody uses the size in a SETATTR reply | the kernel adopts it and discards the pages beyond it | `write`, `mmap`, a store and `fchmod` lost the store | the reply includes the node's unsynced writes |
| a LOOKUP reply includes them already | it read the inode first and the write buffer afterwards, and a commit in between dropped the buffer | size 0 instead of 100, on a simulated LUN | the buffer is taken first |
| `max_pages` bounds every read | `fuse_get_user_pages` applies only `max_read` to a kernel buffer, so `insmod` of a module above 1 MiB fails a `CHECK` of the node | on 6.1, `insmod` of 2.8 MB stopped the node, and no longer does | the mount sets `max_read`; the test checks only that option |
| the kernel enforces `fs.protected_hardlinks` | its test of read and write permission always passes without `default_permissions` | a user linked root's file of mode 0600 | the node applies the rule, whatever the sysctl says |

### The kernel's own truncation

Its SETATTR has the same fields as that of `ftruncate`.

| option | verdict |
| --- | --- |
| turn off `FUSE_ASYNC_DIO` | the truncation does not depend on it |
| answer a failed write with a count of 0 | the program loses the errno |
| mirror the kernel's cached size, and refuse a truncation to it | the kernel drops some replies without notice |
| accept a truncation only after the GETXATTR for `security.capability` that `do_truncate` sends | complete, but a kernel that stopped sending it would break every `ftruncate` |
| refuse a truncation that follows a failed write of its thread without that GETXATTR | chosen; such a kernel would break only `ftruncate` after a failed write |

`FUSE_HANDLE_KILLPRIV_V2` lets the kernel cache the GETXATTR's answer, so the mount no longer sets it.
100 writes still took 100 requests; `fallocate` and `copy_file_range` should take one more per call.
A write that fails inside the kernel, for example with EFAULT, sends no WRITE and still truncates.
Since fixed: kernel-sizes.md.

## The manual's caveats

**SQLite's WAL mode: made safe.** Four processes on two nodes each opened the database, committed
five rows and closed it, in a loop for 12 s.

| build | commits acknowledged | rows afterwards | `integrity_check` | errors |
| --- | --- | --- | --- | --- |
| before | 982; 1,029 | 515; 296 | damaged, twice | 2 and 1 of "malformed" |
| after | 140; 190 | 140; 190 | ok, twice | 3 and 2 of "locking protocol" |

The node is not told of an `mmap`, but a page fault is a READ without a lock owner. An exclusive
`fcntl` lock on a file that had such a READ now covers the whole file for other nodes, until the
node's last lock on it ends. SQLite holds a lock on its `-shm` file for as long as it is open, so a
second node cannot attach. It retries for ten seconds and then fails. Two nodes that attach within
the same few milliseconds block each other for those ten seconds.

| other option | verdict |
| --- | --- |
| no `FUSE_DIRECT_IO_ALLOW_MMAP` | every `MAP_SHARED` fails, read-only ones too, and mappings must work |
| fail the second node's page fault | SIGBUS, also for private mappings and for writers of disjoint pages |
| fail the writeback of a page that a peer has changed | SQLite never calls `msync` on its index, and reads it stale regardless |
| escalate shared locks too | readers of a mapped database would exclude each other |

**Mappings under a lock: made safe.** The same loop with the rollback journal and `PRAGMA mmap_size`
lost 3 of 430 commits before that change and 11 of 530 after it, because SQLite reads the change counter
through the stale mapping. NFS drops the page cache when it grants a lock, and the mount now does so too.

| option | verdict |
| --- | --- |
| keep a lock until the file is closed | starves the peers of programs that map again after each lock, and are correct |
| fail a lock until the program has called `fstat` | breaks the same programs |
| `fuse_lowlevel_notify_inval_inode` on the event loop | deadlock: it waits for pages that only the loop can fill or write back |
| the same on a second thread, at every lock | SQLite's WAL mode would write and read its index at each of its many locks |
| the same, when the node's own set of locks grows | chosen |

The second thread was rejected at first. Its wait is uninterruptible, so after a SIGKILL it keeps
`/dev/fuse` open, and the mount hangs. Six SIGKILLs at random moments did not show that, and the first
version only documented it. The independent check, which aimed its kill at the thread, hung the mount at
its first attempt.

| against the hang | verdict |
| --- | --- |
| a watchdog that calls `umount2(MNT_FORCE)` | needs root, and can expose the directory under the mount to writers |
| a watchdog that writes the connection's `abort` file | needs fusectl to be mounted |
| a cloned descriptor for the thread | fails the requests that were read, but not those for the next dirty page |
| the clone, and a child process that fails those | chosen: `ExitGuard` |

| four processes on two nodes, 12 s, 20 ms between commits | commits acknowledged | rows afterwards |
| --- | --- | --- |
| before | 520; 505 | 420; 413 |
| after | 500; 495 | 500; 495 |

A mapping without a lock on the mapped file, as in LMDB, stays incoherent.

**Locks on directories: cannot be changed.** `fuse_dir_operations` has neither `lock` nor `flock`, so
the node gets no request that it could grant or refuse.

**`RWF_APPEND` and `RWF_NOAPPEND`: cannot be changed.** `fuse_write_flags` sends the descriptor's flags
and the two sync flags. With `RWF_APPEND` the request equals that of a `pwrite` at the cached size,
which must overwrite. Both were tried: the first overwrote a peer's byte, and the second appended.

**An operation that commits after a peer's `chmod`: kept.** For a create, closing it takes an intent
on the parent's inode, which is one sector for all writers of a directory; failures-at-scale.md
measured 85 creates/s instead of 9,000 for such a design. Validating the parent after the intents does
not close it, since `chmod` cannot find them. Nothing is lost or damaged, and the operation was
permitted when it began.

## From outside the review

- The history check saw `setxattr` return EOPNOTSUPP after a timeout: `__vfs_setxattr_noperm` uses EAGAIN
  for its own purposes. The mount replies EBUSY there.
- xfstests' generic/676 seeks to the start of a directory and then to positions from `telldir`. The start
  takes a new snapshot, whose order followed the completion of the reads. Leaves are now ordered by sector.

## Limits that the manual now states

- `sendfile` returned old bytes on 7.3. By their source, 6.1 and Debian's 6.12 bypass the page cache.
- On 7.3 an asynchronous read stops at the cached size also without `O_DIRECT`.
- One request holds 256 pages, and each `iovec` takes at least one.
- Without `default_permissions` the kernel does not see the sticky bit, so `fs.protected_symlinks`,
  `fs.protected_regular` and `fs.protected_fifos` do not apply.

## Confirmed by reading

- A timeout of 0 makes the kernel repeat every LOOKUP and GETATTR. The readdir and symlink caches are
  off unless requested.
- The node refuses no request with ENOSYS, which would disable it for the life of the mount.
- Every entry reply adds one lookup, also when revalidation rejects it. A node id is reused only after
  its last FORGET, with another generation.
- `RWF_SYNC`, `RWF_DSYNC` and `-o sync` reach the node as `O_DSYNC`. Writeback of a mapping has no
  `O_APPEND`.
- `O_TMPFILE` fails with EOPNOTSUPP and `statx` falls back to GETATTR; both were run.
- SYNCFS is sent only to virtiofs, and no INIT flag up to protocol 7.46 asks for it.
- Newer libfuse mounts with a synchronous INIT, which would bypass the edited reply, only on request.

## Remaining

- In 6.1 and 6.12, any error of a revalidating LOOKUP but ENOMEM and EINTR unhashes the dentry. One user's
  EACCES then marks another's working directory as deleted until the next lookup, and detaches mounts
  on it. The first was seen on 6.1 and not on 7.3. The node cannot tell a revalidation from a lookup.
- If a peer replaces a directory between this kernel's LOOKUP and RMDIR, the kernel marks the wrong
  inode as removed for as long as a local process holds it. Since fixed: split-system-calls.md.
- libfuse unmounts by path. SIGTERM to a node that `umount -l` has detached, and that still has open
  files, would unmount a later mount at that path. Since fixed: split-system-calls.md.
