# Bug 3081: a Landlock sandbox did not stop remove-tree

**Found by** a model, while comparing each ioctl with the checks of its system calls.

**Symptom.** In a sandbox that forbids removals, `rm -r` failed and `remove-tree` succeeded.

**Cause.** A security module sees an ioctl on the parent directory. Neither FUSE nor `/proc` tells the node its rules.

**Fix.** The kernel itself checks the rules. Before the ioctl, the thread calls `unlink` and `rmdir` for two reserved names in the tree's parent, and the node requires both requests.
It answers their lookups with inodes that exist only in the kernel. The names have 256 bytes, so they collide with no entry. Landlock's rights apply to everything below a directory,
and a tree with a mount is refused anyway, so the two probes cover the whole tree.

| rejected | reason |
| --- | --- |
| An RMDIR of the real entry. | It does not test the separate right to remove files. An `unlink` of a directory fails before it reaches the node. |
| Refuse callers with `no_new_privs`. | It refuses most containers, and misses a sandbox that root has entered. |

**Test.** `bug_3081_*`. Both variants of `sandbox_keeps_tree` fail without the fix.

**Cost.** Four requests per tree, and no command. The `remove-tree` of release 0.4.0 gets `EACCES` from a newer node.

**What remains.** AppArmor and SELinux can have other rules inside the tree. They were not tried.
