# Bug 118: a stop lost mapped stores without a mark

- **Found by** four independent model testers (reports `history`, `data`, `promises` and `review`).
- **Symptom.** After SIGTERM, `umount --force` or the death of `diskbound-help`, stores were missing, and a peer's `rename`
  published the file.
- **Cause.** SIGTERM wrote the pages back once, and served them again meanwhile. The other stops wrote nothing back. All
  released the write locks as clean.
- **Fix.** A stop refuses page reads before its writeback. A file that still has writable pages at the end of the mount is
  marked. Two more sites had the mistake, found by reading: a release whose drop fails, and one during which the mount ends.
  Marking alone was tried first; SIGTERM then still lost stores.
- **Test.** `tests/regression/bug_118_stop_with_dirty_pages.py`. It does not reach the two further sites.
- **Cost.** An access to a page gets SIGBUS from the start of a stop, and not only from its end.
