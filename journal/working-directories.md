# getcwd and ".." after a peer's rename

## Problem

The kernel answers both from its dentries and sends no request. After a peer had moved `queued/job` to
`running/job`, a process in it read `../state` from `queued`, and `getcwd` kept the old path even after a rename
within one parent. A lookup of the new path did not help, because a moved directory gets a new node id
(rename-lookups.md).

## Options

Only the last was built here.

| option | verdict |
| --- | --- |
| `INVAL_ENTRY` of the old name | `getcwd` fails with ENOENT, `..` stays wrong, and mounts below are detached. |
| Repair at the GETATTR that `default_permissions` sends for the working directory | It doubles the requests of every path, and `getcwd` sends none. |
| Always return the old node id | The kernel fails that lookup with ESTALE whenever it cannot take the rename lock, and so inside every `rename` between directories. |
| **A path key per working directory and ancestor; on a recall, the helper process looks up the new path and alone gets the old node id** | The first `chdir` into a directory costs a CAW and a read. A directory's rename costs one more read, and a recall if a peer works below it. |

## Decisions

- **The recall follows the commit**, because the holder must find the new name. A key that lets a node cache a
  directory has to be recalled before the commit, so it is another kind; the holder's table and handler can be shared.
- **The rename waits at most 1.2 s and never fails.** It holds the kernel locks that its own node's helper needs, so
  two nodes that move each other's working directories would deadlock. The holder repeats its lookup meanwhile.
- **Keys end by a scan of `/proc/*/task/*/cwd`**, every 10 s, and every second above 256 keys. The first plan was
  FORGET, but that comes only under memory pressure, and `find -execdir` would have filled the key table. A
  least-recently-used limit would have dropped exactly the long-running jobs. The 10 s pass also checks each name,
  which covers a peer that failed between its commit and its recall.
- A directory's inode has its parent but not its name. The node remembers the kernel's names, and lists a parent
  only if a lookup of the remembered name fails.

One run on a loaded 32-core machine, three mounts, the disk server's defaults: a first `chdir` took 3.3 ms (mean of
400). Renaming a directory took 73 and 92 ms while a peer held its key, and 8 ms once that key had expired.

## What remains

A process that changes into the new path before the recall is served gets the new node id, and processes in the old
one then keep the old path. With `default_permissions`, `chdir` sends no ACCESS and sets no key. A directory that is
only open, as for `openat(descriptor, "..")`, has no key either.

A complete fix needs a kernel change. `getcwd` (fs/d_path.c) builds its result with `prepend_path` under `rcu_read_lock`, and calls no
filesystem method, so a node that is late cannot delay it. No notification moves a dentry. Only a lookup does, in `__d_unalias`
(fs/dcache.c), which for a new parent fails with ESTALE unless it gets two locks without waiting.

The three cases above could still be narrowed without one, and have not been: by a key at each `opendir`, which costs a tree walk a
CAW per directory and misses `O_PATH`; by inspecting the caller of each GETATTR for `chdir`; and by serving a recall before a lookup of the new path.
