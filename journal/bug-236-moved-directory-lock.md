# Bug 236: one node granted two exclusive locks on a moved directory

**Found by.** An independent model tester, in the namespace report.

**Symptom.** After a peer had moved a locked directory to another parent, `flock` through the new path succeeded.

**Cause.** The new path had a new node id, and the kernel keeps the locks of each inode apart.

**Fix.** If a directory is open under another node id, OPENDIR and `chdir` move that dentry and give ESTALE, so that the
repeated walk finds the locked inode.

**Test.** `tests/regression/bug_236_moved_directory_lock.py`.

**Cost.** That call waits for the move.

## A move that the kernel keeps refusing

**Cause.** The kernel moves no dentry while a local rename between directories is running. After 200 attempts in 20 s, the open got the second inode.

**Fix.** That `open` or `chdir` fails with `ETIMEDOUT`.

**Test.** `second_lock_beside_local_renames`, in which three processes keep renaming. Without the fix, the second lock is granted.

**Cost.** None for other calls. The call that fails had already waited that long.

**Rejected.** Failing every open of a directory that is also open under another dentry would make `ls` fail in a working directory for as long as the other descriptor exists.

## Other ways to the second inode

**Cause.** The repetition of the walk needs a path that the node can read. An `O_PATH` descriptor or io_uring has none, and a peer can move the directory again.

**Fix.** Each of them needs an OPENDIR before it can lock. If the directory is then still open under another node id, and `/proc/locks` lists a lock
of it, the OPENDIR fails with `ESTALE`.

**Test.** `second_lock_through_path_descriptor`. Without the fix, the second lock is granted.

**Cost.** One read of `/proc/locks`, only for a directory that is open under two node ids.

**What needs a kernel change.** Both processes can open the directory first, and lock it afterwards. `fuse_dir_operations` has no `.flock`, so neither
lock sends a request ([L6](kernel-limits.md#l6-some-locks-hold-on-one-node-only)). At the second OPENDIR, the node sees the same as for an `ls` in that
directory, which must succeed. It cannot return the first inode instead: OPENDIR names an inode that the walk has already chosen, and `__d_unalias` can refuse
a lookup that returns the old node id.
