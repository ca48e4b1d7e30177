# Bug 2507: a crash after `fallocate` marks an intact file

**State:** open. No fix has been tried.

**Found by** an independent model tester of 0.4.0.

**Symptom.** A synced file gets an `fallocate` and is closed, while its node has another descriptor of it. After a crash within 2 s, `rename` refuses the file.

**Cause,** from reading the code. `CommitAllocation` keeps the write lock without setting `File::written_lock_count`, so the close does not release it.

**Proposed fix.** Set that count, as `TruncateFile` does.

**Test.** `tests/regression/bug_2507_fallocate_marks_intact_file.py`, an expected failure.
