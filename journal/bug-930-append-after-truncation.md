# 930: a mapping missed an append after a peer's truncation

- **Found by** the kernel simulation, in 1 of 5,000 new seeds. Not reproduced on real mounts.
- **Symptom.** A load returned zeros where its own node had completed an append. By reading, a store to that page would have
  overwritten the append.
- **Cause.** An append blocked page reads only from the file's end at its admission. A peer then truncated the file, an earlier
  page was read, and the append landed in that page.
- **Fix.** A running append blocks every page read of its file. It drops the same pages as before.
- **Test.** `KernelShrinkTest.PageShowsAnAppendThatAPeersTruncationHasMovedIntoIt`.
- **Cost.** A page fault waits for a running append to the same file on its node.
