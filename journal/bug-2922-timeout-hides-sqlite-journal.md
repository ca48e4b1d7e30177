# Bug 2922: with io_timeout, an outage can corrupt a SQLite database

- **State.** Open.
- **Found by** an independent model tester, in release 0.4.0.
- **Symptom.** A SQLite writer is killed during a transaction, and leaves its rollback journal. On a node with `io_timeout`, an outage
  begins during another connection's `stat` of that journal, and ends before its next call times out. The connection skips the recovery,
  reads half of the transaction, and commits its own over the journal. No call reports an error, and the database stays half updated.
- **Promises.** SQLite works on any nodes, and recovers an intact database (work-queues.md, "SQLite"). Operations never return wrong data.
  posix.md warns that a program can mistake a timeout for a result, but not that SQLite does; [calls-wait.md](calls-wait.md) says that it reports it.
- **Cause.** SQLite's `unixAccess` takes any error of `stat` for a missing file. The node answers `ETIMEDOUT`, and then serves the
  process's reads and writes under the lock that it still has.
- **Proposed fix.** After a lookup or `stat` has timed out for a thread whose process holds a lock on a file in that directory, fail its
  reads and writes of that file until it unlocks. `RefusedRenames` stops `shutil.move` in a similar way. At least, work-queues.md must forbid `io_timeout` with SQLite.
- **Test.** `tests/regression/bug_2922_timeout_hides_sqlite_journal.py`.
