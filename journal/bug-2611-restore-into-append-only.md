# Bug 2611: `restore` left temporary entries in an append-only directory

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** Each directory, symbolic link and special file failed, and left an entry that nobody could remove.

**Cause.** Such a copy is created under a temporary name and then renamed, which that directory refuses.

**Fix.** The temporary name is in the nearest ancestor that is not append-only. Creating the entry under its final name was
rejected, because a kill would leave it without its attributes.

A backup can contain such entries, and a resumed receive removed them. `receive` now has its own prefix.

**Test.** `tests/regression/bug_2611_restore_into_append_only_directory.py`. The random series in
`tests/history/test_backup_series.py` have such a name.

**Cost.** One `FS_IOC_GETFLAGS` for each of those entries.
