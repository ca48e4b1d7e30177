# Bug 1146: the restore step of "A sector fails" replaced the wrong files

**Found by** an independent model tester.

**Symptom.** `scrub` lists a file whose sector fails only for a moment, and step 3 then replaced it with an older backup.
The step also kept a symbolic link whose target block was bad.

**Cause.** The commands removed each listed path that was a regular file in the backup, and `cp --update` skipped the others.

**Fix.** They replace a file or link only if it is unreadable at that time. Retries in `scrub` were not built: an outage can outlast any of them.

A second tester saw, by reading, that any error counted, such as a timeout. Now only `EIO` and `ENOENT` do.
A third showed that a repetition kept the partial file of an interrupted copy, so the copy now starts under a temporary name.

**Test.** The four `test_restore_*` cases of `tests/history/test_runbook.py`.

**Cost.** A readable file with damaged extended attributes or locks needs a manual copy.

**Since 0.4.0,** [`diskbound restore`](restore-command.md) replaces those commands, and the tests run it.
