# Bug 3724: overwrites of sparse files caused SIGBUS in a project with room

**Found by** an independent tester of the fix of bug 2204 (d6095857). No release has the SIGBUS.

**Symptom.** With 4 MiB of a quota left, six processes overwrote sparse files through mappings. An access to a hole of another file gave SIGBUS, and a write `EDQUOT`.

**Cause.** `GetBufferedGrowth` counts buffered overwrites of a sparse file as growth. `QuotaGate::AdmitChange` commits the buffers, but new writebacks refill them before it decides.

**Fix.** After that commit, a page read of a charged file is refused only if the committed usage has reached the limit.

**Test.** Case 3724, whose loads and stores failed without the fix.

**Cost.** One more read of the usage before SIGBUS.

**Left open.** The false `EDQUOT` of a write, which predates that fix, and page reads of uncharged files. A write cannot ignore the refilled buffers, because they also
hold the admitted writes that the bound of a quota depends on. Telling those from overwrites needs the extents of each buffered range, which has not been attempted.
