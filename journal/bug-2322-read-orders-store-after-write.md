# Bug 2322: a read returned a peer's append without that peer's earlier store

**Found by** the [independent check](check-of-0.4.0.md), repeated on commit 935f9984: once in 408,863 calls.

**Symptom.** During one `pread` of a whole file, a program on another node stored to the first page of its mapping, and then appended. The read returned the
appended bytes and the old first page. The next read had both. Nothing was lost, and the store had begun after the read.

**Cause,** reproduced on the model of the kernel. `PollUntilFlushed` accepts the first inode whose lock has changed hands or epochs, since that includes every
write and store from before the read. The new holder may already have committed an append, which does not write dirty pages back. Release 0.3.2 has the same rule.

**Fix.** A read accepts a locked inode only if the lock is void, or is an append lock, whose holder has no writable pages. Otherwise it waits for that holder too.
After 100 ms it claims the lock, as a page read does, so writers that take turns cannot starve it. Size queries and opens need no such order, and are unchanged.

| option | verdict |
| --- | --- |
| A flag in the inode for a commit beside writable pages | Rejected. 0.4.0 refuses an unknown flag, and takes a trailing byte for `reclaim_cursor`, so it needs a new format. |
| Ask whether the holder has the page key | Rejected. The key can end between the writeback and its commit. |
| Write the dirty pages back before each `write` | Rejected. Every write of a program such as LMDB would take a call of the helper. |
| **Wait for a version without such a holder** | Chosen. |

**Test.** `StoreOrderTest.ReadReturnsNoAppendWithoutTheEarlierStore`, with the mutant `read_waits_for_later_holder`.

**Cost.** Beside nodes that keep overwriting a file, a read can wait for several holders instead of one.

**What remains,** by reading. On the reader's own node, a store and a later `write` during the read can appear in the same way, as on ext4.
