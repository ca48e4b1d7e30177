# 804: the simulator did not check the bound on waits

- **Found in** the project's own records, by an independent model tester (report `records`).
- **Cause.** `CheckDuration` always added twice `io_timeout`, which is 1,000 lease periods in the seeds that model the default.
- **Fix.** A call may exceed two lease periods only by the time for which its node or the LUN had a fault. The kernel simulation
  applies the same bound to nodes without a fault.
- **Test.** `HistoryCheckerTest.IoTimeoutExtendsAWaitOnlyDuringAFaultOfItsNode`.
- **Still open.** The requirements allow one lease period, and the product does not meet that: 2 of 4,000 kernel simulations
  exceeded it. The repetition of a deferred change has its own timeout, so one `create` in 8,000 seeds took 2.5 lease periods
  while two peers failed in turn.
- **Expected failures.** `PeerWaitTest.OpenBugRepeatedRenameRestartsItsTimeout`, and `713.lock_of_dead_node` for a single wait. A shared timeout was not built:
  the repetition would then fail before the second peer's takeover.

## One deadline per system call

- **Fix.** A deferred wait and the kernel's repetition of the call continue the first request's timer. A wait for a recall or a write lock fails once the call has lasted a lease period
  and that wait a fifth of one (`Backoff::WaitWithinCallDeadline`). A call that may have an effect is exempt. So is the wait for a write lock
  after a turn in its queue: the deadline broke the order of arrival (`WriteLockQueueTest`).
- **`close` is exempt too,** because its timeout gives `EIO` (`SizePushTimeoutTest.CloseHasNoDeadlineOfOneLeasePeriod`).
- **Rejected.** A plain limit of one lease period would also fail calls that make progress: on a slow LUN, or in a long queue of healthy nodes.
- **Tests.** `PeerWaitTest.RepeatedRenameKeepsItsDeadline` was the expected failure.
- **Replaced test.** `SizePushTimeoutTest.AllocationOutwaitsThreeSlowRecalls` required a success after 51 s, which the brief forbids. `SlowRecallsBeforeTheCommitShareOneLeasePeriod` requires
  `ETIMEDOUT` without an effect for the same delays, and `PushAfterTheCommitOutlastsEveryTimeout` a success after a longer wait that follows the commit.
- **Cost.** A call that meets a second failed peer gives `ETIMEDOUT`, where it could succeed after 32 s.
- **Still open.** Many short waits can add up to two lease periods, and the takeover of [713](bug-713-long-waits-and-shared-claims.md) stays late.
