# Bug 2804: a repeated `send` kept a damaged part

**Found by** an independent model tester, on real mounts of release 0.4.0.

**Symptom.** It exited with 0 and wrote nothing. After the deletion of that part, it took the next one for another backup's.

**Cause.** It read only the trailers, and stopped at the first missing part.

**Fix.** It verifies each part that it keeps, past the page cache, and writes again from the first bad one. A later part of the
same backup is replaced by a rename, or removed at the end if the new split needs fewer. A checkpoint names the previous part's
checksum, because that part may have been written again.

**Test.** `tests/regression/bug_2804_repeated_send_keeps_damaged_part.py`, and `RandomSeriesTest` in
`tests/history/test_backup_series.py`.

**Cost.** A repeated send reads its finished parts.
