# Bug 2606: `receive` exited with 0 for a directory that had lost its files

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** After `rm -rf`, `receive` printed "already received" and restored nothing.

**Cause.** The directory was compared only with the base of a pending backup.

**Fix.** If the last backup's snapshot exists, the directory must equal it and have no unfinished receive. The error names
`restore`. Each skipped backup is also compared with its snapshot, which finds those that 0.4.0 has received wrongly.

**Test.** `tests/regression/bug_2606_receive_skips_changed_directory.py`, and `ResultCheckTest` in
`tests/history/test_backup_series.py`.

**Cost.** Such a receive needs a temporary snapshot, and reads the inodes of the skipped members.
