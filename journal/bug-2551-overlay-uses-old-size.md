# Bugs 2551 and 2501: overlayfs copied only a file's old size

**Found by** two independent model testers of 0.4.0.

**Symptom.** A node had seen a file, and a peer then changed its size. In an overlay on that node, `mv`, `chmod`, `cp` and `cat` succeeded and kept only the old number of bytes.
The copy-up of a directory got an old modification time.

**Cause.** Two shortcuts. A LOOKUP or permission check replied with the kernel's own size, because a reply that changes it makes the caller truncate the pages at an unknown time.
And every GETATTR inside a call such as `rename` counted as a permission check, although overlayfs calls `vfs_getattr` there.

**Fix.**

- A reply for a file without a handle has the true size (`TrySetSizeByReply`). Size updates and page reads of a later open wait until the caller has run, as after a SETATTR.
- A GETATTR counts as a permission check only if the caller's kernel stack does not show `vfs_getattr`. This covers a peer's unsynced writes, and directories.

| option | verdict |
| --- | --- |
| Let the helper set the size during the lookup, as `stat` did | Rejected. The kernel then discards the reply, and checks permissions against its old mode. |
| Read the stack only if the size differs | Rejected. It misses a peer's unsynced writes, and a directory's times. |
| Trust the predicted requests of a path | Rejected. An overlay on top of its own lower directory sends the same ones. |

**Test.** `regression.2551.*`, which all fail on 0.4.0.

**Cost.** No command. Each permission check reads `/proc/TID/stack`, as the directories of a `stat` did already. A `stat` of a closed file whose size has changed no longer calls the helper.

**What remains.** Only root can read a stack. On a mount without root, a copy-up can miss a peer's unsynced writes and get a directory's old time.

## Bug 3040: an overlay's lookup missed a peer's unsynced writes

**Found by** the new seeded comparison with a local filesystem, `regression.sizes.random_calls`, in 7 of its first 12 seeds.

**Cause.** A lookup waits for no writer, and overlayfs keeps the size from it. `FIONREAD` and `copy_file_range` in the overlay ended there.

**Fix.** If this node gets no pushes, and the file has a write lock or a write-only handle, the lookup reads the caller's stack. For `ovl_lookup` it waits for the writer, as `stat` does.

**Test.** `regression.2551.lookup_includes_unsynced_data`. **Cost.** One inspection per lookup of such a file.
