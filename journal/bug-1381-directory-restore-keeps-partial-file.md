# Bug 1381: a repeated restore of a directory kept a partial file

**Found by** an independent model tester, by reading.

**Symptom.** Step 3 of "A sector fails" ended during a file's copy. Its repetition kept the truncated file, and exited with 0.

**Cause.** `cp --update` writes under the final name, and the partial file was newer than its backup.

**Fix.** The step uses `rsync --ignore-existing`, which renames each complete copy.

**Rejected.** A copy of the whole tree under a temporary name needs space for its intact files too. One `cp` per missing file loses hard links.

**Test.** `test_restore_completes_an_interrupted_directory_copy` in `tests/history/test_runbook.py` runs the manual's text, and fails with the old command.

**Cost.** The host needs `rsync`, and a crash can leave its temporary file. An existing directory loses the extended attributes that its backup lacks;
`cp` only overwrote the others. A receiver's filter rule kept them, but then restored none.

**Since 0.4.0,** [`diskbound restore`](restore-command.md) replaces those commands, and the tests run it.
