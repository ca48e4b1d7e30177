# 1204: a hidden caller's `pwrite` gave `EINTR` without a peer

- **Found by** an independent model tester, in 77 of 7,723 calls of three clients on one node. Release 0.3.1 has it too.
- **Symptom.** The write fails without an effect. The manual allowed that only after a peer's change of the size.
- **Cause,** by reading. A write at an offset that may have been the kernel's size could have `RWF_APPEND`. Local calls widen that range too: an open or a size update beside a write
  sets the lower bound to 0 (`DiscountRunningWrite`), and a reply can carry an older size.
- **Fix.** That of bug 1261. The same workload then gave `EINTR` in 20 of 9,266 calls, and in none of 3,289 without `ftruncate` and `stat`.
- **Test.** `regression.1204`. Without the fix, about 40% of its writes fail beside a loop of opens.
- **Remainder.** Beside local truncations, the range was still too wide. Since 0.4.0, [hidden callers are refused](hidden-callers.md), which costs a node in a container `--pid=host`.
  Both cases now use a caller that the node can observe but not trace. They are strict, and passed 12 of 12 runs each.
