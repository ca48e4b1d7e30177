# Bug 3020: `receive` timed out while it set extended attributes

**Found by** a failure of the case of bug 2605, on a loaded machine with 5 ms of latency.

**Symptom.** `receive` exited with 1: "cannot set the extended attribute: Connection timed out". With 0.4.0, the slowest 1% of those calls also took up to 8.4 s.

**Cause.** By reading: an extended attribute stores an `O_TMPFILE` file as a pinned orphan, and its link unpins it. The transactions of 32 threads
change one list, and abort each other.

**Fix.** `restore` and `receive` run at most four such calls at a time. The slowest 1% then took up to 0.5 s. [The queues per record](bug-1905-own-transactions-abort-each-other.md) later removed
the cause in the node.

| seconds of `restore`, one run each | 0.4.0 | one at a time | 0.4.0 | four at a time |
| --- | --- | --- | --- | --- |
| 1,000 files of 30 kB | 4.1 | 5.8 | 4.6 | 5.0 |
| 200 of those, 1 ms of latency | 5.9 | 7.3 | 5.9 | 4.7 |
| 64 of those, 5 ms | 9.0 | 9.3 | 10.1 | 6.9 |
| 64 files of 2 MB, 1 ms | 2.2 | 3.0 | 2.1 | 2.2 |

**Test.** `tests/regression/bug_2605_receive_resumed_with_other_parts.py` has this load. Without the fix, it failed in one of four runs.
