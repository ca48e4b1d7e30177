# 1241: `RWF_APPEND` wrote at the size from before a truncation

- **Found by** an independent model tester, in 24 of 79 rounds without a fault. The fix of 1138 caused it, so no release has it.
- **Symptom.** A peer truncates a file that this node maps. The second append after that leaves a hole of zeros.
- **Cause.** After the first append's reply, its thread blocks on a page that is being read, and raises the kernel's size only then. The node takes a blocked thread for one that
  has returned. So its shrink came first, the kernel's size exceeded the node's bound, and the next write was not inspected.
- **Fix.** If a shrink has followed a reply, the next write restores that reply's end offset as the upper bound of the kernel's size.
- **Failed attempts.** A separate bound that no shrink lowered gave a hidden caller `EINTR` on every repetition. Inspecting only writes at that offset missed an append at a page boundary, to which a short page read had presumably lowered the size.
- **Test.** `regression.1241`, whose two appends fail without the fix. `repeated_write` guards against the first failed attempt.
- **Cost.** One inspection for each write between the file's end and that offset, until the next shrink. A hidden caller's can get `EINTR`.
- **Left,** by reading: the kernel's size is too large until the next such write or size query. Waiting for the thread would deadlock, since the page read waits for the shrink.
