# Bug 2981: two more orphans of a lost lock's holder overwrite the successor's data

**Found by** an independent model tester. Release 0.4.0 has it too, as part of [bug 2440](bug-2440-orphan-of-lock-holder.md).

**Symptom.** After a takeover, an orphaned worker of the holder overwrites a peer's synced file in these cases:

1. A subreaper runs each job in a process group of its own, and the worker runs under `timeout`, which calls `setpgid`.
2. The holder has lost a lock on one range of a file, and the worker then locks another range of it. The same worker gets `EIO` while its parent runs.

**Promises.** B5 and K10.

**Cause.**

1. `OrphanInspection::MayBeAdopted` (`frontend/locks/lock_origin.cc`) accepts only the locker's own process group as a sign of an adoption.
2. `RecordSuccessor` (`frontend/locks/lost_lock_inspection.cc`) takes any intact lock of the file for the lost one's successor, whatever its range, type or family.

**Fix.**

1. **Tried and undone.** An ancestor without a terminal that shares its process group with neither the locker nor a child counted as a possible adopter. That also refused every later
   job of a runner that gives each job a process group, which two tests of `LostLockTest` forbid. `/proc` does not show whether a process is a subreaper, so the two look the same.
   This half stays open, as an expected failure.
2. An orphan is exempt only if its last lock conflicts with the last one of the lost handle. The list in `/dev/shm` stores that too.

**Cost.** A daemon that only shares a lost shared lock is refused until that lock is closed.

**Test.** `tests/regression/bug_2981_missed_orphans.py`.
