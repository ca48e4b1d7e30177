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

## Three cases without a key

Each kept the old path permanently, and now has a test in `working_directory_test.cc`.

| case | rejected | chosen |
| --- | --- | --- |
| Another process enters the new path before the recall, and its new node id takes the watch. | Serving the recall inside that lookup, which may hold the locks that the helper needs. | The ACCESS of its `chdir` holds no lock. It moves the old dentry and fails with ESTALE, at which the kernel repeats the call once. |
| A directory is only open. | A key at each `opendir`: a CAW per directory of a tree walk, and in a publish that syncs its directory. | A key once it has been open at two scans, a second apart, for up to 64 directories. |
| With `default_permissions`, `chdir` sends GETATTR instead of ACCESS. | Inspecting the caller of each GETATTR: two thread switches per name of every path. | Each second, the queried directories are compared with the working directories in `/proc`. |

## What remains

The last two are late for up to 2 s, and `O_PATH` sends no OPENDIR. An `open` of the new path before the correction creates a second dentry, as does a
`chdir` with `default_permissions`, and `fchdir` is not repeated after ESTALE. Only one dentry can have the name, and `getcwd` fails in one that has lost it.

A complete fix needs a kernel change. `getcwd` (fs/d_path.c) builds its result with `prepend_path` under `rcu_read_lock`, and calls no
filesystem method, so a node that is late cannot delay it. No notification moves a dentry. Only a lookup does, in `__d_unalias`
(fs/dcache.c), which for a new parent fails with ESTALE unless it gets two locks without waiting.
