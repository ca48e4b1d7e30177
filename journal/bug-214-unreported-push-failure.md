# 214: the result of a truncation hid its push

**Found by** an independent model tester (report "kernel").

**Symptom.** A shrink succeeded although a stalled peer kept the old size. An `open(O_TRUNC)` failed after a short read error, but had emptied the file.

**Cause.** A shrink ignored the timeout of its push, and a push did not repeat a refused read.

**Fix.** Every truncation first recalls the size key, and so fails without an effect. After the commit, refused reads are repeated for a lease period, and then give `EIO`. A peer that stalls only then is awaited (307).

**Tests.** `tests/regression/bug_214_unreported_push_failure.py`, whose two cases fail on 9daeea5, and `SizePushTimeoutTest`.
`TruncationToZeroSucceedsBesideAStalledHolderAndIsPushedLater` required the bug, and is replaced by those.

**Cost.** A truncation to size 0 takes one more read, or one more recall if a peer has the file open.

**Open.** If the LUN refuses reads for a lease period after the commit, the call gives `EIO` although it has emptied the file (`OpenBugTruncatingOpenFailsAfterItsCommit`).
Success would promise that peers have the new size, and a refusal, unlike an outage, need never end. So the call keeps the one error that allows an effect.
