# Bug 2440: a holder's worker escaped a lost lock when its parent exited

- **Found by** an independent model tester.
- **Symptom.** `flock --close lock sh -c '(worker &); ...'` lost its lock, and the worker overwrote the successor's synced file. So did a
  `fuse-overlayfs` that the job had started.
- **Cause.** The node looked for the lock's descriptor in the caller and its current ancestors. An orphan has neither.
- **Fix.** [An orphan counts if it may descend from the holder](orphans-of-lock-holders.md), also after a restart of the node.
- **Test.** `tests/regression/bug_2440_orphan_of_lock_holder.py`. All `orphaned_worker` cases fail on 0.4.0.
- **Later.** [A mark](bug-2981-missed-orphans.md#the-mark) finds the orphans below a subreaper.
- **Why the rest has no fix.** The node must refuse the holder's descendants and no unrelated job. After an adoption, Linux keeps only what a process inherits, and any such attribute can be reset, as `pam_limits` resets all limits.
  A service that systemd starts inherits nothing. Either process then equals an unrelated one in `/proc`. Only a refusal of every process would stop it, and that would fail all other jobs on the node.
