# Bug 1704: `touch` let a directory's modification time repeat

**Found by** an independent model tester, in the fix of bug 1503.

**Symptom.** With a peer's clock 0.3 s ahead, `stat d; touch d; touch d/x` left the modification time of `d` equal in nanoseconds, in 15 of 20
rounds. Release 0.3.2 had 0 of 20, but there `touch d` alone could leave it equal.

**Cause.** A directory's modification time is in its `DirectoryState`. `touch` chose the new time from the copy in the inode, which is older.
So the time went back within the second, and the create's step of 1 ns returned to a value that had been reported.

**Fix.** `SetDirectoryTime` chooses the time from the state, which it reads anyway. That adds no command.

**Test.** `ChangeTimeTest.TouchAdvancesADirectoryTimeThatIsAheadWithinTheSecond`.
