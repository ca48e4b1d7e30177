# Bug 1180: an asynchronous read into a mapping starves beside `close` and `mmap`

**Found by** a review of the tests of [bug 973](bug-973-lost-read-into-mapping.md), which had come to accept any number of `EINTR`s.

**Symptom.** While another process closes and maps the buffer's file every 10 ms, one read can give `EINTR` over 1,000 times in a row. No data
is lost, and the read succeeds once that process pauses. In 40 s at a load average of 80 on 32 cores, io_uring completed 293 to 850 reads
(five runs), with up to 8 s of failures. Release 0.3.1 completed 3,142, with at most 9 failures in a row (one run).

**Cause,** by reading. A read fails if a page is removed between its pin and its reply. Making the pages dirty again lengthens that interval
beyond the other process's period.

**Open.** Without that step the read can be lost, which is worse.

**Failed attempt.** After four failures in a row, the node delayed each `close` for up to 100 ms or until a read succeeded. But a loop of only `mmap`, every 2.5 ms, also starves the read, and sends
no FLUSH. In 15 s beside it, 10 reads failed 20 times with the change, and 5 without (one run each). The loop with `close` starved neither build in those runs.

**Test.** `973.repeated_read_does_not_starve` is an expected failure. The other cases pause the process after 20 failures, and require every read to succeed.
