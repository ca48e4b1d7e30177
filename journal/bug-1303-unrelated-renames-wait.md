# Bug 1303: after a lost race, a rename blocked its node's unrelated renames

**Found by** an independent model tester.

**Symptom.** A thread lost a race to rename a directory. Its next rename waited for a dead peer, and a rename between two other directories took 15.5 s.

**Cause.** No request tells the node that a repeated system call has failed in its path walk. The thread's entry in `RepeatedCalls` stayed, so its next
change counted as the repetition, and waited under the kernel's locks.

**Partial fix.** `rename` and `rmdir` erase an entry that cannot be theirs: that of an OPEN, or of a change of another name.

**Second fix.** An entry is also erased once the thread's call counter has advanced, which proves that its system call has ended. The entry holds the counter weakly, so it
keeps no perf event open.

**Still open** without call counters, or if the thread's counter was closed after 5 s of idleness, for a next change with the same target name, for other kinds of change, and after `ESTALE` from a LOOKUP or GETATTR.

**Rejected.** A failed lookup does not end the call, because the kernel follows a failed revalidation with a second LOOKUP. An expiry proves
nothing about a preempted thread. Either mistake would pass `ESTALE` to the program.

**Test.** `tests/regression/bug_1303_unrelated_renames_wait.py`, with an expected failure for the same name without call counters.

**Cost.** None.
