# Bug 2322: a read returned a peer's append without that peer's earlier store

**Found by** the [independent check](check-of-0.4.0.md), repeated on commit 935f9984: once in 408,863 calls.

**Symptom.** During one `pread` of a whole file, a program on another node stored to the first page of its mapping, and then appended. The read returned the
appended bytes and the old first page. The next read had both. Nothing was lost, and the store had begun after the read.

**Cause,** from the record and the code; it was not reproduced. `PollUntilFlushed` accepts the first inode whose lock has changed hands or epochs, since that includes every
write and store from before the read. The new holder may already have committed an append, which does not write dirty pages back. Release 0.3.2 has the same rule.

**Open.** ext4 orders no read with stores either, but the fourth promise does. A reader that waits for an inode without a holder could starve. A fix needs a flag in the
inode for a holder with writable pages, so that the reader keeps the last version without one.
