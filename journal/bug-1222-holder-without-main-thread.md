# Bug 1222: a holder whose main thread had exited was missed

**Found by** reading.

**Symptom.** After a takeover, a child of such a process could change the filesystem although its parent had a lost lock.

**Cause.** `/proc/PID/fd` and `/proc/PID/maps` belong to the main thread, and are empty after its exit.

**Fix.** `ListDescriptors` and `ListSharedMappings` then read those of another thread.

**Test.** `tests/regression/bug_1222_holder_without_main_thread.py`, for descriptors only.

**Cost.** One more read of `/proc/PID/status` for each inspected process.
