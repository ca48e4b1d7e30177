# 709: `stat` missed a mapped store

**Suspected by** an independent model tester (report "field"), whose `rsync -a` skipped a changed file. The test confirms it.

**Cause.** The modification time advances at the writeback, and a `stat` on the mapping's own node caused none. A peer's `stat` did.

**Open.** Writing the pages back at GETATTR fixed it, but lost data (929), and was undone.

**Test.** `tests/regression/bug_709_stat_misses_store.py`, an expected failure.
