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
- **Tests.** `KernelShrinkTest.Lookup*ZeroesNoData`, `StatBeforeAHiddenWriterRaisesTheSizeZeroesNoData` and `regression.1016` fail without the fix, except its variant `fstat`. `StatBeforeTheWriterRaisesTheSizeZeroesNoData` covers the `fstat` site of 1051.
- **Cost.** A helper call per lookup or permission check after an unsynced extending write to a file with a readable handle. Without root, that call scans `/proc`.
- **Open.** A reply still changes the size of a file without a readable handle. Its thread would have to be preempted between two adjacent steps of the kernel, and stay so across an open, an extension and a page read. No fix was built: an open cannot tell that thread from one that has returned and is busy. `OpenBugLookupBeforeTheFirstReadableOpenZeroesData` shows it in the simulation.
