# Bug 2173: a series that reused the name of a snapshot could not be received

**Found by** an independent model tester, on real mounts, before the first release of backups.

**Symptom.** With snapshots that are named after weekdays, `--verify-only` accepts the series. `receive` extracts the eighth backup, fails
with `the snapshot exists`, and leaves its marker.

**Cause.** Names were compared only with those that the target had at the start.

**Fix.** A snapshot of an earlier backup among the named archives is replaced, as it was on the source. Any other snapshot of that name is
still an error.

**Test.** `ContentsTest.test_series_can_reuse_the_names_of_snapshots` in `tests/history/test_backup.py`.
