# Bug 230: intact files were reported as having lost writes

- **Found by** five independent model testers (reports `data`, `field`, `history`, `seeds` and `clients`).
- **Symptom.** After a crash or takeover, `rename`, `syncfs` or a descriptor gave `EIO` although nothing was lost.
- **Cause.** `fsync` kept the write lock of a file with writable pages, and `close` kept it after another thread's
  write. A running staged write counted as acknowledged, and an idle publisher's unnamed file as a loss.
- **Fix.** Partial. Unless the file has writable pages, `close` passes the write barrier and releases the lock. A staged
  write is unacknowledged until it returns. `syncfs` ignores unnamed files.
- **Test.** `tests/regression/bug_230_intact_file_is_marked.py` and `FragmentedWriteTest.TakeoverMidwayIsNoLoss`.
- **Cost.** A `close` after another thread's write waits for the barrier.
- **Failed attempt.** `fsync` dropped the writable pages and released the lock, which [lost data](bug-965-sync-discards-read.md).
- **Not fixed.** A crash still marks a file whose pages were read beside an `O_RDWR` descriptor, even after `msync`.
  A store to a present page sends no request, so the node and its peers see the same with and without one.
  Dropping idle pages by a timer would only shorten that time, and can lose reads into those pages.
  An experiment confirms this on Linux 6.12 and 7.3: after `msync`, a store succeeds while all of the node's processes are stopped.
