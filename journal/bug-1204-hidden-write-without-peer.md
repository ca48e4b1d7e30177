# 1204: a hidden caller's `pwrite` gives `EINTR` without a peer

- **Found by** an independent model tester, in 77 of 7,723 calls of three clients on one node. Release 0.3.1 has it too.
- **Symptom.** The write fails without an effect. The manual allowed that only after a peer's change of the size.
- **Cause,** by reading. A write at an offset that may have been the kernel's size could have `RWF_APPEND`. Local calls widen that range too: an open or a size update beside a write
  sets the lower bound to 0 (`DiscountRunningWrite`), and a reply can carry an older size.
- **Fix.** That of bug 1261. The same workload then gave `EINTR` in 20 of 9,266 calls, and in none of 3,289 without `ftruncate` and `stat`.
- **Test.** `regression.1204`. Without the fix, about 40% of its writes fail beside a loop of opens.
- **Open.** By reading, a lookup or `stat` beside a local change of the size still widens the range with its older size. The kernel discards that reply, but the node does not track this,
  and a range that is too narrow lets an append overwrite data, as in bug 1138. No fix was tried. `hidden_pwrite_beside_local_truncations` is an expected failure.
