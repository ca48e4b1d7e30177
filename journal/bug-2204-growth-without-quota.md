# Bug 2204: fallocate and deleted files ignored the quota

**Found by** an independent model tester, from the code and then on real mounts.

**Symptom.** With a limit of 4 MB, an `fallocate` of 100 MB succeeded. So did 50 MB of writes to a file that was opened and then deleted, as temporary files are.

**Cause.** `fallocate` checked only the volume's space. A deleted file was limited by the project of its last write, and had none. Reading its `parent` at the
first write does not help, because an orphan stores its pin links there.

**Fix.** `fallocate` is admitted like a write of its range, and an unlink records the project in this node's open file. A peer's unlink and a replacing rename do
not. Recording it at each open would cover them, but add a lookup of ancestors to every open for writing.

**Test.** `QuotaTest.AllocationMustFit` and `FileThatIsDeletedBeforeItsFirstWriteMustFit`.

**Later.** The project is now [recorded at each open for writing](bug-2902-unnamed-file-of-removed-directory.md), which covers a peer's unlink and a replacing rename
(`QuotaAdmissionTest.FileThatAPeerDeletesKeepsItsQuota` and `FileThatARenameReplacesKeepsItsQuota`). Stores into a mapping [remain open](bug-3120-open-quota-bugs.md).
