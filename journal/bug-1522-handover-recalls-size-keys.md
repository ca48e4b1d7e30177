# Bug 1522: each handover of a write lock recalled all size keys

**Found by** two independent model testers. It came with the fix of [bug 931](bug-931-write-within-unpushed-growth.md).

**Symptom.** The service time of a counter under `flock` grew with its queue, so a backlog of 64 nodes never drained. A dead waiter stalled the holder for 16 s.
Sixteen nodes wrote a mosaic of constant size at 1.7 MB/s.

**Cause.** A new holder of the lock could not know whether the previous one was still pushing a size, so it recalled the key at its first write, and again at `fsync`.

**Fix.** `Inode::size_change_count` says whether a push may be due. [shared-files.md](shared-files.md#the-size-counter) has the options and figures.

**Tests.** `SizePushRaceTest.HandoversAtAConstantSizeRecallNoKey` and `SharedFilesTest`.

**Cost.** The first overwrite after a change of the size still recalls the key once, and now includes its own node.
