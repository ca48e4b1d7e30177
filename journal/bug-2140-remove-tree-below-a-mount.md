# Bug 2140: remove-tree deleted files below a read-only mount

**Found by** an independent model tester, on real mounts. With `raw` bind-mounted read-only on itself, `rm -r raw` gave `EROFS`,
and `remove-tree raw` deleted its files. It also deleted the files that a tmpfs hid.

**Cause.** The request names an entry of the parent directory, so the kernel never resolves the mount point.

**Fix.** Release 0.4.0 checked only in the command, and only its own mount namespace. The node now checks, for any program that sends the ioctl. It takes the
tree's path from its table of the kernel's dentries, and compares it with the mount points of every mount namespace and root directory on the host.
That refuses more than `rm -r`, which detaches the mounts of other namespaces. But a path such as `/proc/PID/root/...` leads into them.
Below a `chroot`, `mountinfo` omits the path's start, so the tree's name alone counts.

**Test.** `remove.tree_with_a_mount_point_is_refused` and `bug_2140_*`.

**Cost.** Each removal reads two links per process, and `mountinfo` once per namespace.
