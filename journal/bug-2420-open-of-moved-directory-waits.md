# Bug 2420: the open of a moved directory waited for up to two lease periods

It was a cost of the fix of [bug 236](bug-236-moved-directory-lock.md#a-move-that-the-kernel-keeps-refusing).

**Symptom.** A peer moves a directory that is open on this node, while local renames between directories keep running. `open` and `chdir` of the new path gave `ETIMEDOUT` after 20 to 40 s.
Promise 5 allows one lease period.

**Cause.** The kernel moves no dentry during such a rename. `DirectoryPaths::MoveDentryIfRenamed` makes 200 attempts, which take 20 s with any lease period.
A call waited for one series when it started the watch, for its own, and for any other that was running. Those waits are in the front end, so
[the deadline of a system call](bug-804-unchecked-waits.md#one-deadline-per-system-call) did not cover them.

**Fix.** The series run in the background, and a call waits for all of them until one deadline, half a lease period after its start. It then gives `ETIMEDOUT` if the directory is open
under its other dentry, since the second inode would be bug 236 again. The deadline applies only once the kernel has refused a move, so a call still outlasts an outage of the LUN.

**Test.** `second_lock_beside_local_renames` of case 236 now limits the duration. Without the fix, it failed in one of three runs, with 29 s; in the others, a move succeeded between two renames.
With the fix, it passed six of six runs.

**Cost.** A call gives up after 10 s, where a later attempt could have succeeded. So does a `chdir` to a directory that is only a working directory: it then succeeds with a second dentry, as it did after 20 s.

**Correction.** A model reviewer noticed that the new wait ignored SIGKILL, because its task lacks the request's context. `RunUntilDeadline` now also ends for an abandoned request. That has no test of its own.
