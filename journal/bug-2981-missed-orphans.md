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
   [A mark](#the-mark) replaced it.
2. An orphan is exempt only if its last lock conflicts with the last one of the lost handle. The list in `/dev/shm` stores that too.

**Cost.** A daemon that only shares a lost shared lock is refused until that lock is closed.

**Test.** `tests/regression/bug_2981_missed_orphans.py`.

## The mark

Every rule on sessions, groups and cgroups fails somewhere, because an adopted process and a forked one can be equal in all of them. The node needs something that only the holder passes on.

| option | verdict, by reading unless chosen |
| --- | --- |
| Read `is_child_subreaper` with BPF, or inject a `prctl` with ptrace. | It depends on the kernel's layout, or stops the user's process. It would still refuse the subreaper's own jobs. |
| The order of `/proc/PID/task/TID/children`. | It shows an adoption only behind a younger sibling. |
| Fork events. | They overflow during the pause that loses the lock, and a restart forgets them. |
| **A resource limit.** | Inherited through `fork`, `execve`, `setsid` and moves between cgroups, and stored outside the node. Linux has ignored `RLIMIT_LOCKS` since 2.4.25. |

[The first design](orphans-of-lock-holders.md) rejected this because it changes the user's processes and misses earlier children. The first is cheaper than an overwritten file: only
`ulimit -x` shows it. For the second, the node marks the existing descendants too. The limit holds two process ids, so that a worker that takes a lock of its own keeps the evidence.
The mark only adds refusals, and only for a process that has inherited another mark than its parent's. A runner's later jobs have their parent's, so the tests of `LostLockTest` that ended the first attempt pass.

**Tests.** `2981.orphan_with_own_process_group` and the variants of `2440.worker_below_undetectable_subreaper` fail without it.

**Cost.** Two `prlimit` calls and two reads of `/proc` in each `ReadLockOrigin`, and one walk of a process's descendants at its first lock.

**Left open.** A worker that resets the limit, as `pam_limits` can, has only the earlier rules (`2440.unmarked_worker_below_undetectable_subreaper`). So has a service that systemd starts for the holder.
Such a service inherits nothing from the holder, and `/proc` does not record who has asked for it. So it equals an unrelated service, and only a refusal of every process on the node would stop it.
