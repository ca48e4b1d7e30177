# Bug 3802: stores whose writeback the watchdog had failed left no mark

**Found by** an independent model tester. Release 0.4.0 has it too.

**Symptom.** The helper process was killed, and a program unmapped a file with unsynced stores before the node had noticed. The stores were lost, and a peer could rename the file.

**Cause.** The watchdog invalidates the pages, and fails their writebacks itself. The node saw only the RELEASE, and released the write lock as clean.

**Fix.** The watchdog sets a flag in `CacheRegistry` before it fails any request. From then on, the RELEASE of a file with writable pages counts as a failed writeback.

**Test.** `tests/regression/bug_3802_watchdog_discards_stores.py`.

**Cost.** Such a file is marked even if it had no unsynced store, as after a crash.
