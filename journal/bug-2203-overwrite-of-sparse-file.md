# Bug 2203: overwriting a sparse file gave EDQUOT

**Found by** an independent model tester, from the code and then on real mounts.

**Symptom.** In a project at its limit, a `pwrite` over existing data of a sparse file gave `EDQUOT`, although the manual allows overwrites.

**Cause.** The admission knows only the file's size and block count, and assumed that its holes were in the written range.

**Fix.** Before it returns `EDQUOT` for a range inside the file, it counts the holes in that range. Doing so for every write would cost a read of the extents.

**Test.** `QuotaTest.FullProjectAllowsOverwritesOfASparseFile`.
