# Bug 2420: the open of a moved directory waits for up to two lease periods

**State:** open. No fix has been tried. It is a cost of the fix of [bug 236](bug-236-moved-directory-lock.md#a-move-that-the-kernel-keeps-refusing).

**Symptom.** A peer moves a directory that is open on this node, while local renames between directories keep running. `open` and `chdir` of the new path give `ETIMEDOUT` after 20 to 40 s.
Promise 5 allows one lease period.

**Cause,** from reading the code. The kernel moves no dentry during such a rename. `DirectoryPaths::MoveDentryIfRenamed` makes 200 attempts, which take 20 s with any lease period,
and `IsPathReplaced` waits for its own series and then for any other that is running. That wait is in the front end, so [the deadline of a system call](bug-804-unchecked-waits.md#one-deadline-per-system-call) does not cover it.

**The fix to try.** End the wait in `IsPathReplaced` at that deadline, with `ETIMEDOUT`. Returning the second inode instead would be bug 236 again.

**Test.** No expected failure. `second_lock_beside_local_renames` of case 236 causes the wait.
