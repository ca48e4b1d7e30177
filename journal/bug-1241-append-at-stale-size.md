# 1241: `RWF_APPEND` wrote at the size from before a truncation

- **Found by** an independent model tester, in 24 of 79 rounds without a fault. The fix of 1138 caused it, so no release has it.
- **Symptom.** A peer truncates a file that this node maps. The second append after that leaves a hole of zeros.
- **Cause.** After the first append's reply, its thread blocks on a page that is being read, and raises the kernel's size only then. The node takes a blocked thread for one that
  has returned. So its shrink came first, the kernel's size exceeded the node's bound, and the next write was not inspected.
- **Fix.** A write up to the end offset of a reply that a shrink has followed counts as a possible append. A local truncation ends that, and each write lowers the bound to the kernel's size.
- **Failed attempts.** Without the last rule, a hidden caller got `EINTR` on every repetition, and with it only after an `EINTR`, its `RWF_NOAPPEND` was ignored. Raising `bounds` instead let the reply to `link` give the kernel the old size.
  Inspecting only writes at that offset missed an append at a page boundary, to which a short page read had presumably lowered the size.
- **Test.** `regression.1241`, whose two appends fail without the fix. The other cases guard against the failed attempts.
- **Cost.** One inspection for each write between the file's end and that offset. A hidden caller's can get `EINTR`.
- **Left,** by reading: the kernel's size is too large until the next such write or size query. That became bug 1243.
