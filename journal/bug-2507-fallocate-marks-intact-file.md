# Bug 2507: a crash after `fallocate` marks an intact file

**Found by** an independent model tester of 0.4.0.

**Symptom.** A synced file gets an `fallocate` and is closed, while its node has another descriptor of it. After a crash within 2 s, `rename` refuses the file.

**Cause.** `CommitAllocation` kept the write lock without setting `File::written_lock_count`, so the close did not release it.

**Fix.** It sets that count, as `TruncateFile` does.

**Cost.** That `close` waits for the commit that used to follow in the background.

**Test.** `tests/regression/bug_2507_fallocate_marks_intact_file.py`, which was an expected failure.
