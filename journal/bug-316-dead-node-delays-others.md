# Bug 316: a dead node delays unrelated calls until its takeover

**Found by** independent model testers (reports `stress`, `namespace` and `kernel`).

**Symptom.** Four kinds of call waited up to 16 s: appends to other files after a reader of 300 files had died, and
calls in a directory whose rename needed two recalls, had bare names, or followed a blocked write.

**Cause.** A busy node created all its files in one key row, so the reader's list became a Bloom filter that matched
others. A call can be deferred once, and the recall of a contents key used that up. With bare names, the repeated call
had no request before the kernel took its locks. Behind a write, the kernel waits for the inode's lock under the
directory's.

**Fix.** Each batch of 96 reserved keys takes the next row. Both kinds of recall run in one wait. `default_permissions`
gives bare names their request. A reader of more than about 3,000 files still has Bloom filters.

A `rename`, `unlink` or `link` behind a blocked write now waits in the permission check of its path walk, before the kernel
takes any lock (`WaitForBlockedFiles`). That needs `default_permissions`, a caller that the node can inspect, and a write
that has waited for 0.2 s. `ESTALE` from the lookup was rejected, because the kernel would drop the open file's dentry.

**Test.** `KeyTableTest.FilesOfABusyCreatorAreSpreadOverTheRows` and `bug_316_dead_node_delays_others.py`.

**Cost.** One more CAW per 96 creates with `O_RDWR` or `O_APPEND`, in the background.
