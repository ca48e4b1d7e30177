# Bug 2802: a nested project ended its parent's incremental receives

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** After the nested project was received, each backup of the parent failed with "has changed since the base".

**Cause.** The nested root counted as a changed directory of the parent.

**Fix.** A change of a nested root is ignored, and the parent's backups do not set its attributes. A backup that would remove or
fill it is refused before the first change. The parent must still be received first, since a full backup needs an empty directory.

**Test.** `tests/regression/bug_2802_nested_project_stops_receive.py`, and `ResultCheckTest` in
`tests/history/test_backup_series.py`.
