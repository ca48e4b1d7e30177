# 1138: `RWF_APPEND` overwrote a peer's record after a truncation or a failed write

- **Found by** an independent model tester, under load without a fault.
- **Symptom.** A peer's append is pushed between the kernel's choice of an offset and the request's arrival. The write then landed at that offset.
- **Cause.** The node inspects a caller only if the offset may have been the kernel's size. It derived that range from four records, and two of them were not bounds: the size at the handle's open ignored later
  shrinks, and the end of the previous write counted even if that failed.
- **Fix.** `KernelCache` keeps one range per kernel inode, which every change of the kernel's size widens. Only two facts narrow it: a request that was sent under the inode lock has arrived, or a write has succeeded.
  A raise counts only after the requests that were queued before it have arrived. A reply that may lower the size now counts as a shrink for the fix of 1014 too.
- **Test.** `regression.1138`, whose three variants fail without the fix.
- **Cost.** A hidden caller's write into a range that a peer has added can get `EINTR` twice instead of once. It also gets it after an open beside another writable handle, and within its previous write after a peer's truncation.
- **Left,** by reading: with 4,096 asynchronous requests in flight, the kernel holds further ones back, and the order of arrival proves nothing.
  `AppendOffsetsTest.OpenBugHeldBackAppendCountsAsPositional` is an expected failure, which delivers a positional write and an append after the push.
  A real mount with 4,096 stalled reads lost nothing: the first write slept in `fuse_get_req`, and a lone append was recognized. By reading, a write
  is held back only if the queue fills just after that function's check.
