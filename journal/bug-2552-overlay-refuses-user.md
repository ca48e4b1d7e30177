# Bug 2552: an overlay refused users other than root

**Found by** an independent model tester. With the upper directory on the volume, a user got `EACCES` for a name that it had deleted from the lower layer.

**Cause.** overlayfs creates the entry in its work directory, which has mode 0, with the caller's uid and the mounter's capabilities. The node checked again,
with the capabilities in `/proc`, which are the thread's own.

**Fix.** After `EACCES` or `EPERM`, `RunCall` asks whether the caller's kernel stack has a function of overlayfs. If so, it repeats the operation with capabilities.
The kernel has by then checked both the caller and the mounter.

The report proposed to accept any request whose permissions equal those that the kernel has just seen. That is unsafe: for a CREATE that finds a peer's file, the
kernel checks nothing, and an earlier `stat` would have counted as the check.

**Test.** `bug_2552_*`.

**Cost.** Such a request runs twice, and reads two files in `/proc`.
