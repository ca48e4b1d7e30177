# Bug 501: a quarantine retained a whole deleted file

**Found by** an independent model tester (report `space`).

**Symptom.** A node crashed just after creating a file. A peer wrote 600 MiB to it and deleted it, and none of that
space returned.

**Cause.** `LateBodyGuard` retained the whole orphan, although the creator's late write can hit only the inode's block.

**Fix.** The release frees the extents and attachments, and leaves an empty inode in the queue. Earlier releases read
that as a partly reclaimed orphan.

**Test.** `QuarantinedOrphanTest.DeletionFreesAllButTheInodeBlock`.

**Cost.** One more transaction for such a file.
