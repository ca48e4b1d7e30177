# Bug 1812: slow writers starved behind bulk streams

**Found by** an independent model tester, in 2 of 2 runs, before the release of the [fix of bug 312](bug-312-overload-outlasts-stall.md).

**Symptom.** One mount wrote five endless streams to a LUN of 60 MB/s and 8 GB. In 45 s, a recording of 3 MB/s in writes of 64 KiB and a log in writes of 4 KiB got 1 MiB each, instead of
91 and 93 MiB without the scheduler. A file of 12 MB took 35 s instead of 1.7, and one `write` took 20 s.

**Cause.** Any writer counted as a stream after 1 MiB without a gap of 50 ms, however small its writes, and each write could then wait for 10 s. The kernel sends an unaligned
write of 1 MiB as two requests, which both waited.

**Fix.** `WriteStream` adds up the program's own gaps. A writer that leaves 50 ms per MiB does not wait, whatever the size of its writes, and neither does the write after a wait that has timed out.
Separately, few streams with ample space no longer take turns at all.

**Rejected.** A guaranteed share for all waiters would grow every file slowly, which is what bug 312 consists of.

**Results** of the first change alone, in single runs. The recording and the log wrote 123 and 135 MiB, and their longest write took 0.4 s. The longest bulk write took 11.5 s.
The "crowded" load of bug 312 drains at 3,326 to 3,338 MB/s, against 3,324 to 3,334 before.

**What remains.** Where streams take turns, a file of a few MiB that is written at full speed still waits for up to 10 s for every second write.

**Test.** `StreamSchedulerTest.PacedWritersDoNotWaitForABulkStream`, with the mutant `paced_stream_waits`.
