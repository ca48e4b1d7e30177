# Bug 1143: `scrub` missed a subdirectory with a freed parent

**Found by** an independent model tester.

**Symptom.** The inodes of `/tiles` and `/tiles/7` were unreadable during a repair, and then recovered. After the manual's steps,
`..` in `/tiles/7` gave `ESTALE` and a rename into it `EIO`, but `scrub` exited with 0.

**Cause.** A rebuild cannot write the new parent into an unreadable inode. A later `repair` of that path corrects it, but nothing named the path.

**Fix.** `scrub` compares each directory's parent with its entry, and the manual's steps end with another `scrub`.

**Test.** `tests/regression/bug_1143_stale_parent_after_repair.py`, and `ScrubTest.ReportsAWrongParentButNoConcurrentRename`.
The simulated rename in `ScrubTest.FindsWhatMovesIntoAVisitedDirectory` now sets the parent, as a real one does.

**Cost.** Two reads for a directory that is renamed during the walk.
