# Bug 3700: a takeover reported a journal's unwritten backup as damage

**Found** in the logs of `test_backup_survives_killed_nodes`, while tracing its intermittent failure. No release has it.
An independent model tester reported the same fault as bug 3600.

**Cause.** The fix of bug 2615 reads the victim's backup at each recovery. A node writes its first backup a quarter of a lease period after its join, and `ReadJournalBackup` reported
any invalid record. Its earlier callers ran only after the journal itself had failed.

**Fix.** An invalid backup is an absent one, as it already was for its writer. An unreadable sector is still reported.

**Test.** `tests/regression/bug_3700_takeover_reports_missing_backup.py` fails without the fix. **Cost.** None.

## The intermittent test

It failed in 4 of 8 runs on a loaded machine, with the notice "comparing all files". The first guess, a write lock of the killed node, was wrong. `receive` deletes its marker snapshot,
and a node finishes that in the background. If the test killed that node first, `send` waited for the takeover (rule B2), which then required a full comparison (bug 2615). Both are as
documented. The test now receives the full backup after the restart, so no deletion is pending, and has the same assertions.
