# 1138: `RWF_APPEND` overwrote a peer's record after a truncation or a failed write

- **Found by** an independent model tester, under load without a fault.
- **Symptom.** A peer's append is pushed between the kernel's choice of an offset and the request's arrival. The write then landed at that offset.
- **Cause.** The node inspects a caller only if the offset may have been the kernel's size. It derived that range from four records, and two of them were not bounds: the size at the handle's open ignored later
  shrinks, and the end of the previous write counted even if that failed.
- **Fix.** `KernelCache` keeps one range per kernel inode, which every change of the kernel's size widens. Only two facts narrow it: a request that was sent under the inode lock has arrived, or a write has succeeded.
  A raise counts only after the requests that were queued before it have arrived. A reply that may lower the size now counts as a shrink for the fix of 1014 too.
- **Test.** `regression.1138`, whose three variants fail without the fix.
- **Cost.** A hidden caller's write into a range that a peer has added can get `EINTR` twice instead of once. It also gets it after an open beside another writable handle, and within its previous write after a peer's truncation.

## Requests that the kernel holds back

- **Cause,** by reading. With 4,096 asynchronous requests in flight, the kernel holds further ones back, and the order of arrival proves nothing.
  A real mount with 4,096 stalled reads lost nothing: the first write slept in `fuse_get_req`. A write is held back only if the queue fills just after that function's check.
- **Fix.** An append holds the inode lock until its reply. So the size before a raise stays a possible append offset until the helper has passed that lock.
- **Test.** `AppendOffsetsTest.HeldBackAppendIsInspected`, which catches the mutant `size_before_raise`.
- **Cost.** That of [bug 1131](bug-1131-append-with-reused-entry.md). Beside an `O_APPEND` handle, the additional helper call runs in the background.

## A withheld append that has released the lock

- **Cause,** by reading. An append that also meets the race of 1131 releases the lock early. If the kernel withheld that same request, it counted as positional.
  The wait for queued requests also gave up after 128 batches, which a queue of large writes can exceed.
- **Fix.** The kernel withholds a request only while its limit of them is unanswered, and the node can count those. So the size before a raise stays a possible offset until, at one instant,
  the queue is empty and at most half of that limit is unanswered (`Kernel::MayWithholdRequests`). An earlier note here said that only a kernel change could exclude this case, which was wrong.
- **Test.** `AppendOffsetsTest.WithheldAppendWithoutTheInodeLockIsInspected`, which catches the mutant `size_before_raise_while_withheld`. Nothing can stop a real kernel between its two reads of the size.
- **Cost.** No command. On a saturated mount, an asynchronous positional write at exactly such a size gets `EINTR` until the queue has once been empty.
