# Bug 1871: `getcwd` kept failing after a rename

- **Found by** the simulator, in its first 100 seeds with the real FUSE handlers. Release 0.3.2 has the same code.
- **Symptom.** A working directory was renamed while another process looked up its old name. `getcwd` then gave `ENOENT` until some process looked up
  the new name. On a real mount with one node, 3 of 3 runs showed it within 8 renames.
- **Cause.** The kernel revalidates a dentry without a lock. If the LOOKUP of the old name fails, its thread calls `d_invalidate` when it next runs. By
  then the rename, or the helper after a peer's rename, can have moved that dentry, so the kernel removes it under its new name.
- **Fix.** `DirectoryPaths` remembers the names of watched dentries. If a lookup of one finds nothing or another inode, the helper looks the directory
  up again once that thread has applied the reply.
- **Rejected.** Answering with the old node id would keep the dentry. But the node cannot tell a revalidation from a first lookup, which would then find
  a name that no longer exists.
- **Test.** `tests/regression/bug_1871_getcwd_after_raced_rename.py`, which fails without the fix.
- **Cost.** One path walk by the helper for each lookup of a former name of a directory that is open or a working directory. A node with such
  a directory also makes one probe of a hash table per lookup.
- **What needs a kernel change.** `getcwd` can fail between `d_invalidate` and that walk, because [neither sends a request](kernel-limits.md#l5-getcwd-on-an-unresponsive-node).
  The kernel would have to skip the invalidation of a dentry that has moved since its revalidation began.
