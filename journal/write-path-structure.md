# The structure of the write path, and writes on a full thin pool

## Splitting by job

`WriteBuffer` buffered, wrote chunks, committed and punched holes, and its `Discard` also served as
the reset after a success. `WriteLocks` held the lock protocol, writeback, loss reporting and coherent
reads, and half of the loss reporting was in `OpenFiles`.

The jobs are now `WriteBuffer`, `SealedChunks`, `LockedInode`, `PunchHole`, `WriteLocks`, `Writeback`,
`LostWrites` and `ReadFlushedInode`. Seeds 0 to 299 gave the digest 1057cb814757f65c before and after.

- The three commit paths stay methods of `WriteBuffer`, in a file of their own. A separate class would
  need access to nearly every member.
- A new lock starts writeback, and writeback commits under the lock. One callback breaks that cycle.
  Otherwise each of the five operations that take a lock would have to start the poller.

## One test for a checksum mismatch

Four copies decided differently whether the inode was unchanged after a mismatch.

| test | result |
| --- | --- |
| `lock_epoch`, with or without the extents | misses changes to attachments |
| the decoded inode | a lock list can return to the same block with the same checksum |
| the sector image | misses the commit of an intent, which stays in place |
| the image and the resolved body | chosen |

A read now repeats the inode and the data once before it reports damage. Orphan release has no
re-read of its own: the validation of its transaction's reads does that job.

## A full thin pool

Seed 21163135 returned ENOSPC from a read after the faults had ended. A sealed chunk kept the error of
its write and dropped its data, so the next commit lost the writes although the pool had space again.
After a failed background commit, fsync reported EIO, which points an operator to the wrong cause.

A chunk refused with ENOSPC now stays in memory, and the commit writes it again. The file's next write
forces that commit, which bounds the memory. If the pool is still full, the writes are lost: fsync and
close report ENOSPC, and other calls on the handle EIO.

Keeping the writes until the pool grows was not built. The node would keep the write lock, so `stat`
and `read` on every peer would time out until an operator adds space.
