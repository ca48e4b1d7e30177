# 929: `stat` discarded a direct read into a mapping

**Found by** an independent model tester, in the first fix of 103 and 709.

**Cause.** That fix wrote a file's pages back at each GETATTR, by an invalidation. This also removed the pages that another filesystem's direct read had pinned, as in 602.

**Fix.** It is undone, which reopens 709. A file with writable pages reports a full `st_blocks` instead.

**Test.** `tests/regression/bug_929_stat_keeps_pages.py`.
