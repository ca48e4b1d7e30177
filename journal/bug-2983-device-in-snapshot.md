# Bug 2983: a snapshot keeps a revoked device open to its users

**Found by** an independent model tester. Release 0.4.0 has it too.

**Symptom.** On a mount with `dev`, root removes a device file or restricts its mode. A user still opens the device through `.snapshots`. It is bug 2414 for devices.

**Promises.** P1: a change of permissions applies when it returns. Unlike a regular file's, the snapshot's copy gives access to live data.

**Cause.** The kernel opens a device without a request, so no check like `CheckGrantsNoPrivilege` (`frontend/fuse/snapshot_operations.cc`) runs.

**Fix.** The kernel does not cache the attributes of a snapshot's device, and their GETATTR fails with `EACCES` if the caller's stack shows a permission check. A test of the
system call at the lookup would miss a reopening through `/proc/self/fd`. An overlay on a snapshot is exempt.

**Cost.** Each `stat` of such a file reads the caller's stack.

**Test.** `tests/regression/bug_2983_device_in_snapshot.py`.
