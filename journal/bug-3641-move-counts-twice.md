# Bug 3641: the rename of a directory into a quota counts its tree twice

**State:** partly fixed.

**Found by** an independent model tester.

**Symptom.** With a tree whose count reached its timeout, the rename took 22 s of a lease period of 20 s, and an exchange between two quotas 45 s.

**Cause.** After the count, the commit stores a request for a recount. That wait defers the call, and its repetition starts without the count.

**Fix.** A count that reaches its timeout now ends the rename with `EXDEV` ([bug 3120](bug-3120-files-without-a-project.md)), before any request. So each repeated count is
below half a lease period.

**Still open.** A count that just ends in time is still repeated. Storing the request first does not help: its node starts the recount after one heartbeat without a cut,
which satisfies the request before a long count ends.

**Failed attempt.** Commit 8579d929 kept the count for the rest of the system call, which reduced three counts to one. It caused [bug 3921](bug-3921-rename-uses-old-count.md), and was undone.
Reusing a count only while its age is below its duration has not been tried.

**Tests.** Case 3641 shows the refusal on a real mount. `QuotaAdmissionTest.DeferredRenameCountsItsTreeAgain` is the expected failure of the repetition.
