# Bug 2982: after a restart, a daemon that has taken the lost lock again gets `EIO`

**Found by** an independent model tester. Release 0.4.0 does not have it.

**Symptom.** A node is killed and mounted again, while a process keeps a locked file of the old mount open. A new daemon in that process's cgroup takes the same lock
on the new mount. Its changes give `EIO` until the old descriptor is closed. After a takeover without a restart, it works.

**Promises.** K10 ("other processes work") and K13. [The conditions for orphans](../docs/internals/corner-cases.md#orphans) exempt a process with an intact lock of the same file.

**Cause.** `LostLockInspection::FindLostLocks` (`frontend/locks/lost_lock_inspection.cc`) inspects each previous mount separately, with only its device and its handles.
That inspection sees no descriptor of the new mount, so `RecordSuccessor` never runs.

**Fix.** The inspection of a previous mount refers to that of the current one, which lists its handles of those files. `IsSuccessor` serves both.

**Test.** `tests/regression/bug_2982_successor_daemon_after_restart.py`.
