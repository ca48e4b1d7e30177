# 709: `stat` missed a mapped store

**Suspected by** an independent model tester (report "field"), whose `rsync -a` skipped a changed file. The test confirms it.

**Cause.** The modification time advances at the writeback, and a `stat` on the mapping's own node caused none. A peer's `stat` did.

**Open.** Two fixes wrote the pages back at GETATTR, and both were undone.

- An invalidation lost data (929).
- The helper opened the file and called `sync_file_range`, which removes no page. An independent model tester found that two `stat` calls a second then failed
  29 of 60 runs of `sha256sum` outside the node's PID namespace (949). The open also broke leases, blocked under fanotify and made inotify watchers loop,
  and the writeback replaced a time that `futimens` had set.

The fix of 1064 removes only the last of these. The others follow from any open or writeback at `stat`, and the node cannot tell without
an open whether a page is dirty: `cachestat` refuses `O_PATH`.

**Test.** `tests/regression/bug_709_stat_misses_store.py`, an expected failure.
