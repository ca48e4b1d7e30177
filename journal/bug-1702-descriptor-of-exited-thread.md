# Bug 1702: a descriptor that an exited thread had opened escaped a lost lock

- **Found by** an independent model tester, in the fix of [bug 1501](bug-1501-passed-descriptors.md).
- **Symptom.** A thread opened a file while the node had no lock, and exited. Its process took a lock and passed the descriptor on.
  After a takeover, the receiver's `pwrite` and stores overwrote the successor's synced data.
- **Cause.** A node without locks recorded only the opener's thread id, which no longer led to its process.
- **Fix.** Every open for writing records the process id.
- **Cost.** One read of `/proc/TID/status` on the event loop per open for writing, and no LUN command. A Python loop of 20,000 such
  reads took 8.6 to 9.6 µs of CPU time per read, in three runs on a loaded 32-core machine. The effect on tiles/s was not measured.
  Recording all ancestors would also cover an exited process, but takes [0.16 to 0.42 ms](writes-for-lock-holders.md) when uncached.
- **Test.** `tests/regression/bug_1702_descriptor_of_exited_thread.py`. Both cases fail without the fix.

## An opener whose process has exited

- **Fix.** Every open for writing records the ancestors, from a cache of each process's parent. The receiver also has the lost locks of
  the descriptor's earlier users, as in [bug 1501](bug-1501-passed-descriptors.md).
- **Test.** `descriptor_of_exited_process`. Both cases fail without the fix.

## A receiver that started after the open

- **Fix.** [Every writer outside the opener's tree](writes-for-lock-holders.md#cases-with-a-harmless-twin) counts as a receiver, and so does an older process inside it.
  An ancestor of a former user counts only for the locks that were open at that close, as in [bug 1703](bug-1703-daemon-detached-before-lock.md).
- **Test.** `receiver_is_younger_than_descriptor`. All three cases fail on 0.4.0.
- **Cost.** An orphan that shares a log with a holder gets `EIO` until the lost lock is closed. Each of a daemon's writes through an inherited
  descriptor then searches all processes.
