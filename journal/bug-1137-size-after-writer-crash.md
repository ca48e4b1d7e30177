# Bug 1137: a writer that died before its size push left peers at the old size

**Found by** an independent model tester.

**Symptom.** A node had a file open. A peer grew it, and was killed between its commit and its push. After the takeover a third node saw the
new size, but `sendfile` on the first still ended at the old one.

**Cause.** Only a later writer or `fsync` took over an unfinished push.

**Fix.** When a peer has missed 4 heartbeats, and whenever a slot changes its owner or state, a node reads the inode of each file with a size
key. It runs the key's handler if its kernel may have another size, so unchanged files keep their pages. `write` and `ftruncate` hold the
write lock until the takeover, so by then every node has the size.

**What remains.** A third node can see the new size first if the lock ends earlier: for up to 5 s after `truncate` by path, which releases it
with the commit, and for up to a heartbeat interval after `evict`, a quick restart of the writer or a commit that lands late.

**Failed attempt.** With the lock kept after `truncate` by path, the reader had the right size. But the crash then marked the synced file, and
`rename` gave `EIO`. Closing the other windows needs every node to confirm its sizes before a recovery ends, so one stalled node would
block the recovery of another. That was not built.
A push by the node that reads the new size fixed the test, but let any paused node block `stat`; see [bug 1202](bug-1202-size-after-read.md).

**Test.** `bug_1137_size_after_writer_crash.py`. `size_directly_after_truncation_by_path` is an expected failure.

**Cost.** One read per open readable file on each node, at most once per heartbeat, when a peer joins, leaves or falls silent.

## Since 0.4.0

Linux 6.12.119 and 7.3.6 send `sendfile` to the node, as 6.1 does, and [the host check](host-check.md) warns about the kernels between them.
`size_directly_after_truncation_by_path` is an ordinary case.
`make test-sendfile` runs it in a guest, where it passed on 6.12.124. It skips on a kernel without the change.
`copy_file_range`, asynchronous reads and page faults still use the cached size.
