# Bug 3300: on Debian's kernels, a copy-up gave a directory an old time

**Found by** running `2551.copy_up_keeps_directory_time` under Linux 6.1 and 6.12 for the first time, to test [the detection of overlays](cpu-after-0.4.0.md). It failed on both, and on 6.12 also
with the commit before that change.

**Cause.** The fix of [bug 2551](bug-2551-overlay-uses-old-size.md) took a GETATTR for a permission check unless the caller's stack showed `vfs_getattr`. I infer that a tail call removes that frame in
those builds; I did not look at the stack.

**Fix.** A stack with a function of overlayfs and without `fuse_permission` is no permission check either.

**Test.** That case, which `make test-sendfile` now runs under Linux 6.1. The run under the other kernel ended at my timeout, without a result.
