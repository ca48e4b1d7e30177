# Bug 965: msync discarded another thread's read into the mapping

- **Found by** an independent model tester of the fix of [bug 230](bug-230-intact-file-is-marked.md). No release had it.
- **Symptom.** Two threads read chunks from another filesystem into one mapping, and synced each chunk. Every call
  succeeded, but 23 of 25 files had ranges of zeros. A loop of loads, a store and `msync` was also 100 times slower.
- **Cause.** A sync dropped all pages in order to release the write lock, including those that a read had pinned. So did
  a `close` after another thread's write.
- **Fix.** Both keep writable pages and their lock again.
- **Test.** `tests/regression/bug_965_sync_keeps_pages.py` and
  `FileKeysTest.FlushOfAPartialWriteAndSyncDropNoWritablePages`.
- **Cost.** A crash marks a synced file that is still mapped, as before. That mark loses no data.
- **Remainder.** Such a `close` still drops the file's first writable pages if they are read during its write barrier.
  The background release of that lock, which it replaces, has the same window.
