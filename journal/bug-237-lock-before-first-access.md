# Bug 237: a lock between `mmap` and the first access did not exclude peers

- **Found by** an independent model tester (report `promises`).
- **Symptom.** After `mmap`, an exclusive range lock and a store, a peer could lock another range.
- **Cause.** Only a page read showed that a file was mapped.
- **Fix.** An exclusive lock of a part of a file first reads its caller's mappings. Escalating at the page read would
  come too late if a peer had locked in between.
- **Test.** `tests/regression/bug_237_lock_before_first_access.py`.
- **Cost.** One read of `/proc/PID/maps` per such request on a file without pages.
- **Not fixed.** A mapping without any access in another process than the caller stays unknown.
