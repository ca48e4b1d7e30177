# Bug 3304: an unmount during the start made `mount` blame the kernel

**Found by** one failure of `MountTest.BackgroundMountIsReadyWhenTheCommandReturns` under ASan, whose second mount exited with 1. Its message was not kept, so this cause is inferred.
A loop that detaches a mount within 50 ms of its appearance gave that exit code in 5 of 381 runs of 0868e8e6: "this kernel cannot keep cached files coherent".

**Cause.** The test of the kernel is skipped if the mount has been detached already. The helper reports that as `kUnreachableErrno`, which was missing from the test's list of such errors.

**Fix.** The list has it.

**Test.** `regression.3304.*` stops the helper until the mount has been detached, and gives that message without the fix.
