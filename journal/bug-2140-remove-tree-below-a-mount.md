# Bug 2140: remove-tree deleted files below a read-only mount

**Found by** an independent model tester, on real mounts. With `raw` bind-mounted read-only on itself, `rm -r raw` gave `EROFS`,
and `remove-tree raw` deleted its files. It also deleted the files that a tmpfs hid.

**Cause.** The request names an entry of the parent directory, so the kernel never resolves the mount point.

**Fix.** The command refuses a path at or above a mount point of its namespace. A check in the node would also cover a program that sends the ioctl itself.
It needs the path of the caller's descriptor, in any namespace and root directory, and was not built. The known issues list that gap.

**Test.** `remove.tree_with_a_mount_point_is_refused`.
