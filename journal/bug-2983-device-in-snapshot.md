# Bug 2983: a snapshot keeps a revoked device open to its users

**Found by** an independent model tester. **State:** open. Release 0.4.0 has it too.

**Symptom.** On a mount with `dev`, root removes a device file or restricts its mode. A user still opens the device through `.snapshots`. It is bug 2414 for devices.

**Promises.** P1: a change of permissions applies when it returns. Unlike a regular file's, the snapshot's copy gives access to live data.

**Cause.** The kernel opens a device without a request, so no check like `CheckGrantsNoPrivilege` (`frontend/fuse/snapshot_operations.cc`) runs.

**Fix.** On a mount with `dev`, fail the LOOKUP or GETATTR of a snapshot's device if the caller is in `open` without `O_PATH`, and do not let the kernel cache them.

**Test.** `tests/regression/bug_2983_device_in_snapshot.py`.
