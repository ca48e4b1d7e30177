# Bug 3163: an exchange of directories with hard links gives a false `EDQUOT`

**Found by** an independent model tester. It came with the fix of bug 2655: release 0.4.0 passes the case.

**Symptom.** A project with a limit of 4 MB has a directory of 3 MiB. `RENAME_EXCHANGE` with an equal directory from outside gives `EDQUOT` if their files have
two links each, and succeeds otherwise.

**Promise.** Only a call that would exceed a limit fails with `EDQUOT` (docs/manual/quotas.md, Q3).

**Cause.** By reading: `DirectoryTransfers::AddMove` admits the entering directory's `stored_usage` by itself, without what the other directory takes out.

**Proposed fix.** Admit the net change of both directories once per project.

**Test.** Case 3163. The control has no second links.

**Fix.** The linked files of both directories of an exchange are admitted together, by their difference.
