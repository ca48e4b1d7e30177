# Bug 3641: the rename of a directory into a quota counts its tree twice

**Found by** an independent model tester.

**Symptom.** With a tree whose count reached its timeout, the rename took 22 s of a lease period of 20 s, and an exchange between two quotas 45 s.

**Cause.** After the count, the commit stores a request for a recount. That wait defers the call, and its repetition starts without the count.

**Fix.** A count that reaches its timeout now ends the rename with `EXDEV` ([bug 3120](bug-3120-files-without-a-project.md)), before any request. So each repeated count is
below half a lease period.

**Second fix.** A count that just ended in time was still repeated. The node now keeps the count, and a rename uses one that has started during its own system call, which the
call's timer shows across a deferral. Storing the request first would not help: its node starts the recount after one heartbeat without a cut, which satisfies the request before a long count ends.

**Tests.** Case 3641 shows the refusal on a real mount. `QuotaAdmissionTest.DeferredRenameCountsItsTreeOnce` counts the reads, and `LaterRenameCountsItsTreeAgain` has a mutant.

**Cost.** About 200 bytes for each refused rename of a directory, until a later count.
