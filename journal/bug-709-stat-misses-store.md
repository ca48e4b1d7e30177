# 709: `stat` missed a mapped store

**Suspected by** an independent model tester (report "field"), whose `rsync -a` skipped a changed file. The test confirms it.

**Cause.** The modification time advances at the writeback, and a `stat` on the mapping's own node caused none. A peer's `stat` did.

**Fix.** Before a GETATTR of a file with writable pages is answered, the helper opens the file and calls `sync_file_range`. That removes no page.
The node answers the helper's OPEN without a handle.

**Failed attempt.** A writeback by invalidation lost data (929), and was undone.

**Test.** `tests/regression/bug_709_stat_misses_store.py`; both cases fail on 653f0d1. They pass on Linux 6.12 and 7.3.

**Cost.** A store and `fstat` take 700 µs instead of 115 (medians of one run). By reading: inotify reports the helper's open, and the writeback
can fail a concurrent read from outside the node's PID namespace, as `msync` does (949). A node without root cannot open a file that its
user may not read or that no process has a descriptor of, and then reports the old time.
