# Bug 1510: nodes reported damage on a healthy LUN

- **Found by** an independent model tester.
- **Symptom.** While nodes created files with `O_RDWR`, a peer's mount or unmount made them log "invalid body of an inode". No call failed.
- **Cause.** After a change of membership, a node reads the inode of each open file to refresh its size. A create has its handle
  before it commits. If that attempt conflicts, the next commit prunes its deferred intent, which then counts as committed but has no body.
- **Confirmation.** A simulated run delays the create's intent past a conflict, and the refresh's read past the abort. That alone did
  not show the bug: the read must also follow a commit of the node, and precede the next attempt's write to the same block.
- **Fix.** The refresh postpones a file until its create has returned. Omitting it would be wrong, since a peer can change a committed
  file and fail before the creator has learned of the commit.
- **Test.** `FileKeysTest.SizeRefreshDoesNotReportTheInodeOfAnAbortedCreateAsDamaged`, and the mutant `size_refresh_skips_pending_create`.
- **Cost.** No command. Such a file's refresh can be a heartbeat later.
