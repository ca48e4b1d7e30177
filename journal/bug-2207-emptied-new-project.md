# Bug 2207: files that left a new project at once stayed in the enclosing one's usage

**Found by** the simulator: seed 5102285 at commit 79677b3d, without any fault.

**Symptom.** The volume's project counted two files too many.

**Cause.** `project create` and `project delete` omit the recount of the enclosing project if the directory is empty, but looked only after their cut.
Two files had been moved out since the commit, and had been subtracted from the new project.

**Fix.** The recount is omitted only if the directory's root bucket is empty and has not changed since before the commit.

**Test.** `QuotaTest.DirectoryThatIsEmptiedAsItBecomesAProject`.
