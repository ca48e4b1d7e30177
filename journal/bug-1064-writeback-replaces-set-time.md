# Bug 1064: a writeback replaces the time that `futimens` has set

**Found by** an independent model tester.

**Symptom.** After a store to a mapping, `futimens` and `close`, the file has the time of the close.

**Cause.** The node learns of the store only at its writeback, as in bug 709.

**Fix.** Before it sets an explicit modification time of a file with writable pages, the node lets the helper open the file and call `sync_file_range`.

**Test.** `tests/regression/bug_1064_writeback_replaces_set_time.py`.

**Cost.** Such a call waits for the writeback. inotify and fanotify report the helper's open, and it breaks a write lease. If the open fails,
as beside that lease or on a mount without root if the file is unreadable, the time is still replaced (`time_beside_write_lease`, an expected failure).

**Rejected.** An invalidation needs no open, but it would discard another filesystem's read into the mapping, as in bug 929.
