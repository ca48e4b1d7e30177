# Bug 2806: a bind mount broke the lists of projects

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** `snapshot list`, `project list` and `quota report` failed if the host had a bind mount of a snapshot or a file.

**Cause.** `ListMountedProjects` stopped at the first error.

**Fix.** It skips those mounts, unless no other one answers.

**Test.** `tests/regression/bug_2806_bind_mount_stops_project_lists.py`.
