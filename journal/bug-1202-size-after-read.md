# 1202: `sendfile` missed a record that a read had already returned

- **Found by** an independent model tester, twice in a history without a fault. The cases on one node were found by reading.
- **Symptom.** A read returned the record of a running append. Until that append returned, a later `sendfile` could still end at the old size.
- **Cause.** The commit makes the record readable. Peers' kernels get the size with the push that follows, and the writer's kernel with the reply.
- **Fix, for one node.** A read whose data ends beyond the kernel's size first raises that size, as `fstat` does.
- **Test.** Both variants of `1202.sendfile_after_local_read` fail without the fix. The kernel simulation's reads make the same call.
- **Cost.** A helper call and at most one read of the inode for such a read.

## Open: a read on another node

The tester's own case remains, as the expected failure `1202.sendfile_after_peer_read`. An `fstat` before the `sendfile` avoids it. By reading, the size is also old on
the writer's node between the reply and the instant at which the writing thread runs again.

**Tried and undone.** The append's commit kept `lock_epoch`, and every append had a write barrier, so that peers read only after it had returned. That fixed
the variant `writer`, but not `follower`, and it delayed reads of old data. These are single runs on a loaded machine:

| a peer's read | without that change | with it |
| --- | --- | --- |
| beside continuous appends of 100 bytes, median | 1.3 ms | 7.3 ms |
| of 64 KiB | 1.9 ms | 963 ms |
| while the push of a 6-byte append to a third node is held | 3 ms | `ETIMEDOUT` |

**Rejected without a trial.** Raising the writer's size before the commit also leaves `follower` open. After a failed commit the kernel's size would exceed the
file's, and the kernel takes append offsets and its own truncations from that size.

**Tried and undone: the reader pushes.** A node that read a size which was new to it recalled the size key before it answered. That fixed `writer` and the expected failure of bug 1137, but
not `follower`, whose read runs on the writer's node. The median read of a new record took 4.0 ms instead of 0.5 ms. While a third node with the file open was paused, a read took 16 s and the first `stat` of an idle file 6.6 s,
instead of 1 ms (single runs). Recalling only while the inode names a writer fixed none of the three cases.

## Since 0.4.0

Linux 6.12.119 and 7.3.6 send `sendfile` to the node, as 6.1 does, and [the host check](host-check.md) warns about the kernels between them.
Both variants of `sendfile_after_peer_read` are ordinary cases.
`make test-sendfile` runs them in a guest, where they passed on 6.12.124. They skip on a kernel without the change.
`copy_file_range`, asynchronous reads and page faults still use the cached size.
