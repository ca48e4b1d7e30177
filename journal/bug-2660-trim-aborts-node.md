# Bug 2660: `trim` aborted its node

**Found by** an independent model tester of 0.4.0.

**Symptom.** A takeover or a medium error during `trim` ended the node with `std::out_of_range`, and with it the mount and its unsynced writes.
If the node survived, it logged "shows a block in use as free" of a healthy volume.

**Causes.**

1. To name the damaged file in the log, `RunRequest` took a handler's first argument for a node id if its type was `uint64_t`. That of `trim` is a group number,
   and that of a publisher's commit is a file handle.
2. `FinishAttempt` turns damage into `kRevoked` if the journal turns out to be closed, because a recovery has then changed the pool's records. It skipped that
   if the channel had been revoked during the attempt, which is the same situation. This concerned every transaction, not only `trim`.

**Fix.** The subject is the node id in the request's header, so nothing is inferred from the arguments. `FinishAttempt` gives `kRevoked` in both cases.

**Rejected.** A type of its own for node ids would also have prevented the first cause. It changes over 100 uses in 35 files, and libfuse's callbacks would still pass integers.

**Test.** `tests/regression/bug_2660_trim_aborts_node.py`.
