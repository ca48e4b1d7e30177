# Bug 212: a takeover put a peer's append inside a successful write

- **Found by** an independent model tester (report `history`).
- **Symptom.** An `O_APPEND|O_SYNC` write of 8 MiB returned its full size, with a peer's byte between two of its parts.
- **Cause.** Each part was committed, so nothing was lost, and the next part took a new write lock after the rejoin.
- **Fix.** If a part is adjacent to one of an earlier incarnation, `SplitWrites` inspects the caller, and fails the part
  unless the call starts there. The write is then short. Failing the handle would also fail writers that were idle at the
  takeover, because the node does not learn when a call has ended.
- **Test.** `tests/regression/bug_212_takeover_splits_write.py`.
- **Cost.** After a takeover, the next adjacent write of a caller that cannot be inspected fails if it follows a full part.
