# Bug 2922: a timeout made SQLite skip its recovery

**Found by** an independent model tester, after 0.4.0.

**Symptom.** On a mount with `io_timeout`, an outage began during SQLite's `stat` of a killed writer's journal. SQLite continued, and the database kept half of that transaction.

**Cause.** SQLite takes every error of that `stat` for a missing file. Its next read came after the outage, and succeeded.

**Fix.** After a thread's LOOKUP or GETATTR has timed out, its next read through a handle with a range lock fails with `ETIMEDOUT` too (`QueryTimeouts`). A lock request of that thread
ends this. SQLite reads the first page before it does anything else, so it reports an I/O error and unlocks. Its next attempt recovers the database.

| option | verdict |
| --- | --- |
| No timeout for the queries of a lock's holder | Rejected. It breaks the promise of `io_timeout` for every such program. |
| Treat the lock as lost | Rejected. A timeout must allow a retry, and this one would need a new descriptor. |
| Recognize the name `-journal` | Rejected. Other programs check for such files too. |
| **Repeat the timeout at the next read** | Chosen. |

**Test.** `regression.2922.*`.

**Cost.** A program that has handled the first timeout gets a second one.
