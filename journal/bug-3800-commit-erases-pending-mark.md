# Bug 3800: a running commit erased a pending mark of lost writes

**Found by** an independent model tester. Release 0.4.0 has it too.

**Symptom.** A file that had lost stores to a mapping had no mark, so a peer's `rename` published it. The loss came from a failed writeback on a full volume beside `utime`, or from the node's exit beside a peer's `stat`.

**Cause.** `LockedInode::Commit` cleared `has_unrecorded_loss_` after every success. A loss is recorded without the file's mutex, so it could arrive after the commit had built its inode.

**Fix.** A commit clears the flag only if its last attempt has stored the mark. Otherwise the next commit stores it.

**Test.** `tests/regression/bug_3800_commit_erases_pending_mark.py`.

**Cost.** None.
