# Bug 208: a node used a directory's old name after its takeover

**Found by.** The manual listed it; an independent model tester reproduced it in the kernel report.

**Symptom.** After an eviction and a peer's rename, a path through the old name into a nested mount still worked. With
read leases, so did an `O_PATH` open after a delayed reply.

**Cause.** Lookups were answered from memory in the expectation that a later request of the walk would confirm them, but
no walk guarantees one. An entry timeout starts only when the kernel receives the reply.

**Fix.** Without a read lease every lookup reads the LUN, and every entry timeout is 0. Provisional answers, their
confirmation, the prediction of walks and the refusal of stale ones are deleted, with their tests.

**Test.** `tests/regression/bug_208_old_name_after_takeover.py`, and `DirectoryKeysWithoutLeaseTest`.

**Cost.** A request per component of a path, and without a read lease its reads.
