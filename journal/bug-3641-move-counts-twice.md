# Bug 3641: the rename of a directory into a quota counts its tree twice

**State:** partly fixed.

**Found by** an independent model tester.

**Symptom.** With a tree whose count reached its timeout, the rename took 22 s of a lease period of 20 s, and an exchange between two quotas 45 s.

**Cause,** by reading. After the count, the commit stores a request for a recount. That wait defers the call, and its repetition starts without the count.

**Fix.** A count that reaches its timeout now ends the rename with `EXDEV` ([bug 3120](bug-3120-files-without-a-project.md)), before any request. So each repeated count is
below half a lease period.

**Still open.** A count that just ends in time is still repeated. Storing the request first does not help: its node starts the recount after one heartbeat without a cut,
which satisfies the request before a long count ends. Keeping the count across the deferral is the fix to try. Neither was built.

**Test.** Case 3641 shows the refusal on a real mount. The repetition has no expected failure, because only its duration shows it.
