# Bug 314: a periodic signal starved a blocking lock

- **Found by** an independent model tester (report `promises`).
- **Symptom.** With a 1 s timer and `SA_RESTART`, `flock` was overtaken 90 times.
- **Cause.** `EINTR` ended the queue entry, and the restarted call joined at the tail.
- **Fix.** The entry waits 100 ms for the same owner's next request.
- **Test.** `LockQueuesTest.RestartedWaiterKeepsItsPosition`.
- **Cost.** A waiter that gives up delays its successor by up to 100 ms.
