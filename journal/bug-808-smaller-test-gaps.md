# 808: three smaller gaps in the tests

- **Found in** the project's own records, by an independent model tester (report `records`).
- **`sync`** had no automatic test, because it waits for every mount of the host. `tests/lio/test_filesystem.py` now kills a
  guest's node after it. The first version also passed without the call: the guests had no loop device, so all writes were
  synchronous. With one, it fails 4 of 4 times without `sync`.
- **A lock query's timeout** passed after any lock request of a faulty node. It now needs read leases, a request that was not
  refused, and a handle that is open or was released during a fault. Test: `HistoryCheckerTest.LockQueryTimesOut*`.
- **Still open.** `tests/tsan.supp` hides every race below `helper_calls.cc`. A suppression matches single frames, so it cannot
  select only that file's descriptor calls. `MappedBufferTest` runs the functions that inspect a caller on two threads, outside the
  suppression; ThreadSanitizer reports a race that is added to them. `helper_calls.cc` itself has no mutable static data.
