# Bug 117: `syncfs` succeeded for stores that a takeover had discarded

- **Found by** an independent model tester (report `promises`).
- **Symptom.** After `mmap`, `close`, a store and `munmap` on a node that was cut off, `syncfs` waited for the rejoin and returned 0.
- **Cause.** Only open handles reported a loss, and the new session had nothing to commit.
- **Fix.** The node counts its losses. A `syncfs` fails if the count at its end exceeds what had been reported at its start.
  `sync` sends the same request and discards the error, so the node inspects the caller before it counts a report.
- **Test.** `tests/regression/bug_117_syncfs_after_loss.py`. It omits `sync`, which would wait for every mount of the host.
- **Cost.** `syncfs` also fails once for a loss that `fsync` has reported, as on Linux.
- **Remainder.** A tester of the fix let another process consume the one report. `LossReports` now also reports a loss to
  each process that had started before its first report.
