# Bug 211: a lock downgrade that gave `ETIMEDOUT` took effect later

- **Found by** an independent model tester (report `seeds`), from seed 914031084.
- **Symptom.** After a stall, another owner got a read lock beside a holder whose downgrade had timed out.
- **Cause.** Every cancelled request weakened its owner's locks. With a delegation or an escalation, the list does not
  change, so the call had sent no commit and had promised no effect.
- **Fix.** Only a request that has sent a commit weakens locks.
- **Test.** `LockFailureTest.DowngradeThatTimesOutWithoutACommitKeepsTheOldLock`.
- **Cost.** None.
