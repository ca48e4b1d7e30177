# Bug 3140: a created and closed file kept its size key

**Found by** an independent model tester of the fix of bug 2554. It takes a create with `O_RDWR` or `O_APPEND`, and took any create while write-only handles had the key.

**Symptom.** While a node kept creating files, a peer's appends to one that it had closed were 100 times slower. After that node's death, they waited for its takeover.

**Cause.** `ReservedKeys` kept the keys of all 96 ids of a batch, to save the write that removes them.

**Fix.** A taken id leaves the batch, so its key ends with the file's last handle, like any other.

**Test.** `regression.3140.*`. `KeyTableTest.ReadWritePublishesShareOneCommand` now allows the removals.

**Cost.** A node that creates such files writes one key list per second.

## Bug 316 beside a size key

A truncation waited for a dead peer's size key, and only waits for the write lock kept an `unlink` from queueing
behind it under the directory's lock. The recalls that precede a truncation, a write and an allocation now count too (`WriteLocks::TrackWait`). The test is `316.unlink_behind_size_recall`.
