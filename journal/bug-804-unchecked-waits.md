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
