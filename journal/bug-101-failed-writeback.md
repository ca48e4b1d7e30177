# Bug 101: a failed writeback dropped stores without a mark

- **Found by** two independent model testers (reports `space` and `history`).
- **Symptom.** After the volume was briefly full, `rename` published a mapped file with zeros, and SQLite in WAL mode lost
  10 of 30 synced commits because its mapped index reverted.
- **Cause.** The kernel marks a page clean before its writeback. The node only counted a failure, and only a drop that was
  running at the time looked at the count.
- **Fix.** `LostWrites::RecordLoss` handles every failed writeback, drop and commit: it logs the loss, fails the handles,
  retires the kernel inode, drops its pages, and has the lock released with the mark. A mark alone would not protect
  SQLite, which never renames its index. Writeback also prefers a handle that has not failed.
- **Test.** `tests/regression/bug_101_failed_writeback.py`.
- **Cost.** A program whose stores are written back on a full volume gets SIGBUS at its next access. Reserving blocks
  for writable pages would avoid that, but every page read beside an `O_RDWR` descriptor would need a reservation.
