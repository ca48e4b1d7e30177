# Bug 2613: `extract` and `scan` passed over a nested project

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** Both exited with 0 for a snapshot with a nested project, and did not name it.

**Cause.** `DirectoryWalk::ReadInode` returned nothing for its root, and `scan` took `EXDEV` for a mount point.

**Fix.** Both report it as a failure. `scan` tells it from a mount point by an `O_PATH` open.

**Test.** `tests/regression/bug_2613_nested_project_is_not_reported.py`.
