# A process with a lost lock changes nothing

## Problem

A job holds `flock` on `lock` and prepares a catalog. Its node pauses and is taken over. A peer gets the
lock and publishes a newer catalog. The first node resumes and rejoins, and the job renames its stale
catalog over the new one. Only the descriptors of `lock` failed, and the job never uses those again.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Refuse every change on the node until the lost locks are closed | Exact and simple, but one idle holder stops all other jobs. |
| Refuse the process that requested the lock | In `exec 9>lock; flock 9` that process has exited. |
| Kill the holder | It has the same problem, and needs privileges. |
| Refuse every process that has the lock file open | It also refuses the next holder on that node. |
| Copy each descriptor with `pidfd_getfd`, and read its handle from the FLUSH at the close | Exact, but the node would wait for its own request, and hang if it were killed then. |
| **Look for descriptors of the file in `/proc`, in the caller and its ancestors, and subtract the intact handles that each has opened or locked** | It covers `flock`, `flock -o`, shells, Python and threads. |

## Design

`RunInSession` asks `Credentials::has_lost_lock` before each attempt of a change, once it has a session. A
node that has not noticed its takeover passes that check, but its journal is closed, so the attempt fails,
and the next one is checked again. A `write` that it has buffered by then is lost, and reported as such.

`/proc/PID/fdinfo` has the inode number (since Linux 5.14) and the mount id, and sends no request. `kcmp`
tells duplicates of one description from separate opens. It takes a lock that `execve` holds while it
closes files, and so while it waits for this node's FLUSH. The inspection therefore has a thread of its own.

A takeover used to fail every handle of a locked file, so a local waiter got EIO from `flock`. A handle
that has requested a lock and holds none now survives. Other handles of the file still fail, because a
holder may read through a second descriptor.

## Cost

Without a lost lock: one test for an empty map per change, and one map entry per open handle. With one, a
1-byte `pwrite` of an unrelated process took 1,307 µs instead of 12 µs (2,000 calls, one run, disk server
with `--memory`, loaded 32-core machine). Results are not cached, since a process can receive a descriptor
at any time.

## What is left

- A process that inherited an intact descriptor of the same file, which no ancestor still has, is refused
  until it locks that descriptor itself or the lost one is closed. Bug 1324 added an exception.
- Callers outside the node's PID namespace all have the id 0. If one of them has lost a lock, all are refused.
- A node that may not read a process's descriptors refuses it only if it opened or locked the lost handle.
- A holder that has inherited a mapping through a process that has exited, and has no descriptor of the mapped
  file, is not found.

## Mappings

[Writes on behalf of a holder](writes-for-lock-holders.md) has the current rules. A page writeback names no process. Attributing it to the handle's opener let a forked child with a lost lock
overwrite its successor's synced data.

| option | verdict |
| --- | --- |
| Refuse every writeback while a lost lock is open | Unrelated programs would lose stores, silently unless they call `msync`. |
| Read `/proc/PID/maps` | Exact, but it can block behind a `munmap` that waits for that writeback (reasoned, not tried). |
| **Refuse if a holder has the file open, or is an ancestor or descendant of a thread that opened it with `O_RDWR`** | Chosen. If such a thread has exited, its descendants are unknown, and the writeback is refused. |

A store can also stay in the page cache until the lock is closed. So closing a failed descriptor first writes
all mapped pages back.

Two errors of the inspection are fixed too. If the mount's device number was unknown, no descriptor matched; now
those of every mount do. With `hidepid=1`, EPERM made every process below another user's a holder.

## Requests that fail

A lock request that timed out during its commit returned EIO and then got the lock. Now the table takes only
the part of a late request that weakens locks. Keeping the old table would be wrong after a downgrade, because
a peer may already share the range. An unlock that timed out did nothing; it now succeeds and continues in the
background. The exit guard starts before the lock is taken, since starting it can fail.
