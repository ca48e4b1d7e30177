# Bug 1324: the background job of a lock's next holder counted as the holder of the lost lock

**Found by** an independent model tester.

**Symptom.** `flock lock daemon` waited on the holder's node, got the lock after a takeover, started its job and exited.
The job's changes gave `EIO` until the former holder closed its descriptor.

**Cause.** The waiter keeps the old kernel inode in use, so the node id does not separate the two handles. Only an opener or
locker among a process's ancestors explained its descriptor, and those had exited.

**Fix.** If the kernel inode also has an intact lock, `kcmp` compares an unexplained descriptor with those of the lost lock's
opener. A difference clears it. That requires the opener's descriptors to be the lost lock's: the opener has closed none,
uses no other handle of the file, and cannot have inherited one, because none is older. An inspection is repeated if the opener
closes a descriptor during it.

**Test.** `tests/regression/bug_1324_successor_of_lost_lock.py`, which also requires that a job with the lost lock is refused.

**Cost.** The inspection of such a job also reads the opener's descriptors.

**Still open.** The job is still refused if the opener has exited or does not meet those conditions. A shell's `exec 9>lock`
closes a duplicate, and is an example. `holder_that_closed_a_duplicate` is the expected failure.

**Rejected** (reasoned, not tried). Explaining a descriptor by any intact lock whose users have exited also clears the background
job of the former holder. Recording the children of a closing process misses double forks, and includes those that a subreaper has adopted.
