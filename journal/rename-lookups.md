# Renames that the kernel decides by itself

**Problem.** `vfs_rename` returns 0 without a request when source and target are one kernel inode.
If a peer renames `a` to `b` between this kernel's lookups of the two, both nodes report success:
552 of 2,000 races on two mounts. `RENAME_EXCHANGE` then succeeds without exchanging.

| option | verdict |
| --- | --- |
| answer the second lookup with ESTALE | rejected by reading `fuse_dentry_revalidate`: it turns any error into another lookup, which the node cannot tell from the one retry of the call. A second race would also reach the program |
| a node id per name | not tried: hard links would have separate page caches and pipes |
| a new node id when an inode with one link appears under another name | not tried: leaves the race for a file with two links |
| a new node id when a thread's consecutive lookups of two names find one inode | chosen |

With two node ids the kernel sends RENAME, and the node decides by name, also between true hard
links. The 2,000 races then had no double success. The history keeps two names per thread, because
the kernel looks a name up again when revalidation returns another node id.

The cost: the file has two kernel inodes until the older one is closed, so a mapping from before the
race and one from after it do not share pages. Callers outside the node's PID namespace all have
thread id 0, and share one history. kernel-sizes.md exempts the hard links of an open file.

**A second defect of this kind needed no race.** The kernel keeps one dentry per directory. When a
lookup finds it under another parent, `d_splice_alias` must try the rename mutex, which a rename
between directories already holds. After a peer had moved `queued/job` to `running/job`, renaming it
to `done/job` failed with ESTALE on both attempts. A directory's node id now includes its parent,
and follows this node's own renames so that working directories stay valid.

| other decision from two lookups | effect |
| --- | --- |
| `RENAME_NOREPLACE` finds the target | the loser of a claim can get EEXIST instead of ENOENT; both apply |
| the types of source and target differ | ENOTDIR or EISDIR, if a peer exchanges a file and a directory in between; nothing changes |
| `link` and `open` use an inode whose name has gone | the same as on a local filesystem |
