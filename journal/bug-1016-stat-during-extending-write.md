# 1016: `fstat` during an extending write zeroed its later bytes

- **Found by** the kernel simulation, in seed 3072868 of an intermediate build. Not tried on real mounts.
- **Symptom.** A cached page had zeros in place of a write's second part, and a store to that page then wrote them back.
- **Cause.** The node's bounds included the first part, but the kernel raises its size only at the end of the write. So the reply to `fstat` changed the size, and its thread truncated the pages much later.
- **Fix.** The node makes the kernel discard the reply's size while a write may be running.
- **Test.** `KernelShrinkTest.StatBetweenThePartsOfAWriteZeroesNoData`, which fails without the fix.
- **Cost.** A helper call for an `fstat` that follows an unsynced write to a file with a readable handle.

## Lookups, permission checks and hidden writers

- **Found by** reading. The simulation loses an append in both cases below. On real mounts, the test shows only that a lookup changes the kernel's size during the write.
- **Cause.** The fix of 1051 discarded a lookup's reply only if the file already had pages. Neither fix covered a write of under 256 bytes by a hidden caller, whose thread the node cannot observe.
- **Fix.** A lookup or permission check replies with the size that the kernel has. Each later change of that size makes the kernel discard the reply. A write counts as running until its thread, a size query or the next holder of the inode lock shows its end.
- **Rejected.** Discarding every such lookup would keep the kernel's old mode and owner until the writer's `fsync`.
- **Tests.** `KernelShrinkTest.Lookup*ZeroesNoData`, a test with a hidden writer, which has since been deleted, and `regression.1016` fail without the fix, except its variant `fstat`. `StatBeforeTheWriterRaisesTheSizeZeroesNoData` covers the `fstat` site of 1051.
- **Cost.** A helper call per lookup or permission check after an unsynced extending write to a file with a readable handle. Without root, that call scans `/proc`.

## Files without a readable handle

- **Cause.** A reply still changed their size. Its thread could be preempted between two adjacent steps of the kernel, and stay so across an open, an extension and a page read.
- **Rejected.** An open cannot wait for that thread, because it cannot tell it from one that has returned and is busy.
- **Fix.** No reply to a lookup or `stat` changes the size of any cached inode. The helper sets it, at `stat` or `open`. FORGET resets the node's record.
- **Tests.** `KernelShrinkTest.LookupBeforeTheFirstReadableOpenZeroesNoData` shows the loss with the mutant `lookup_size_without_reader`. `regression.1016.size_of_file_without_readable_handle` shows the lookup's change on 0.3.2.
- **Cost.** Helper calls at the first `stat` after a peer has changed the size. It took 446, 372 and 633 µs, against 210, 342 and 444 µs on 0.3.2.
  Publishing a 32 KiB tile took 1.5, 1.1 and 1.2 ms, against 1.5, 1.5 and 1.3 ms. (Medians of three alternating runs on a busy 32-core machine, with the disk server in memory and no added latency.)
- **Replaced.** overlayfs copied the old size, so replies for closed files have the true size again, and an open does wait for the thread: see [bug 2551](bug-2551-overlay-uses-old-size.md).
