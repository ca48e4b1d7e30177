# Bug 3841: beside a node of 0.4.0, snapshots and backups lose the mark of lost writes

**State:** open, only while a node of 0.4.0 is mounted.

**Found by** an independent model tester.

**Symptom.** After a node of 0.4.0 has taken over a writer, an incremental backup leaves the file's copy without the mark. After such a node has changed a marked file, an existing snapshot no longer shows the mark.

**Cause.** Release 0.4.0 records no unlisted change at a takeover, and its copies of an inode have neither the write lock nor the mark.

**Why it stays.** Both writes are 0.4.0's. A copy without the mark equals that of an intact file. The takeover leaves no record of its epoch, so only a comparison of all files in every `send -i` would find the mark.

**Test.** `tests/regression/bug_3841_old_node_drops_marks.py` has two expected failures, and is skipped unless `OLD_BINARY` names that release.
