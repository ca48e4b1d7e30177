# Bug 219: a directory that a peer had moved gave ESTALE

**Found by.** Independent model testers, in the namespace and field reports.

**Symptom.** On a node that was renaming between directories, the new path of a moved working directory gave ESTALE for
seconds. That crashed the manual's job queue.

**Cause.** The helper's lookup mapped the new parent to the old node id for every caller, even if the kernel then
refused to move the dentry.

**Fix.** Only the helper gets the old id, and the table changes once its walk has passed that name. Other lookups of the
name wait for that outcome, since a new id would remove a dentry that has just been moved.

**Test.** `tests/regression/bug_219_moved_directory_is_stale.py`.

**Cost.** Such a lookup can wait for up to 1 s.
