# Bug 232: nodes ignored a completed `grow` while sector 8 was bad

**Found by** an independent model tester, in the report "operator".

**Symptom.** Writes gave `ENOSPC` at the old size, while `status` showed 199 MB free.

**Cause.** `ReadGroupCount` kept the known size if the volume record was damaged, without reading its backup. Also, the
repetition of an interrupted `grow` did not update the backup.

**Fix.** Nodes fall back to the backup, and every `grow` updates it.

**Test.** `BackupTest.MountedNodeFindsAGrowthInTheBackup`.

**Cost.** None while sector 8 works.
