# Bug 3742: a plain `write` after `read` and `lseek` gives `ESPIPE`

**State:** open; a cost of the fix of bug 226. **Found by** an independent model tester of that fix.

**Symptom.** The process's io_uring queue still has an entry that read another file at its position, through the same descriptor number. A write at the offset of the last read then fails on each retry.

**Cause.** The node looks for the entry only at the write, and cannot tell which file the descriptor named. It accepts a vectored entry, or any buffer that is large enough.

**Why it stays.** Matching only plain entries of the exact size would end most of these errors. But a write after io_uring's `readv` would then overwrite data again, and the error loses nothing.

**Test.** `tests/regression/bug_3742_false_espipe_after_seek.py`, an expected failure.
