# Bug 3141: an unlock relative to `SEEK_END` that times out has no effect

**Found by** an independent model tester. **State:** open. Release 0.4.0 does not have it.

**Symptom.** A program unlocks a range relative to `SEEK_END` during an outage, on a mount with `io_timeout`. The call gives `ETIMEDOUT`, and the lock stays after the outage,
so a peer's blocking request waits until the descriptor is closed. Also, `F_GETLK` with `SEEK_END` now waits for the takeover of a failed peer that has unsynced writes to the file.

**Promise.** K5: an unlock that times out takes effect.

**Cause.** Since the fix of bug 2554, `SetRangeLock` (`frontend/fuse/lock_operations.cc`) first calls `ResolveLockOffset`, which reads the file's size from the LUN and
waits for a peer's write lock. Its error ends the request before `ApplyLock`.

**Proposed fix.** If that read fails for `F_UNLCK`, use the last size that the node has known. Or finish the unlock in the background, before the owner's next request.

**Test.** `tests/regression/bug_3141_unlock_at_end_times_out.py`.
