# Bug 3701: a takeover during an `O_TMPFILE` open crashed the node

**Found by** an independent model reviewer, by reading. No release has it.

**Cause.** On a volume with a counted project, the open reads the directory's ancestors after its last check for a revocation. A revoked session adopts no write lock, and the next line used its buffer.
A refusal at the same point leaked the inode's block from the node's pool.

**Fix.** The check is repeated after those reads, and both failures return the block. The call is then repeated under the next incarnation.

**Test.** `QuotaAdmissionTest.UnnamedFileIsCreatedAfterATakeoverDuringItsAdmission` ends with SIGSEGV without the fix. With the leak, `RefusedUnnamedFileReturnsItsBlock` gets `ENOSPC` (mutant `refused_unnamed_file_returns_block`). **Cost.** None.

## Other results of that review

- A create without a call counter could wait twice for its admission (bug 3520), and only the last step of `close` was exempt from the call's deadline (bug 713). Both are corrected.
  The mutants `create_waits_for_one_admission` and `close_has_no_call_deadline` remove the two rules. No test can tell where in `close` the exemption starts: by reading,
  its commit recalls only contents keys, in a background task that has no deadline.
- **Open, not reproduced.** With `io_timeout`, any stalled command of the node ends a writeback that has waited that long for something else (bug 309). The loss of those unsynced stores is then reported.
