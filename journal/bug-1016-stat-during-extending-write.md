# 1016: `fstat` during an extending write zeroed its later bytes

- **Found by** the kernel simulation, in seed 3072868 of an intermediate build. Not tried on real mounts.
- **Symptom.** A cached page had zeros in place of a write's second part, and a store to that page then wrote them back.
- **Cause.** The node's bounds included the first part, but the kernel raises its size only at the end of the write. So the reply to `fstat` changed the size, and its thread truncated the pages much later.
- **Fix.** The node makes the kernel discard the reply's size while a write may be running.
- **Test.** `KernelShrinkTest.StatBetweenThePartsOfAWriteZeroesNoData`, which fails without the fix.
- **Cost.** A helper call for an `fstat` that follows an unsynced write to a file with a readable handle.
- **Left,** by reading: the reply to a lookup or a permission check can change the size in the same way.
