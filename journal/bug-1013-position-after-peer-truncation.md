# 1013: the position after an append missed a peer's truncation

- **Found by** an independent model tester.
- **Symptom.** On a file with cached pages, `RWF_APPEND` or `F_SETFL` with `O_APPEND` left the position beyond the old size, where the next write landed.
- **Cause.** With pages, only an open with `O_APPEND` made a push lower the kernel's size.
- **Fix.** Any writable handle does.
- **Test.** `regression.1013.file_with_pages`, which fails on 653f0d1. `AppendDuringAShrinkInvalidatesTheLastPage` needs a shrink that a page read starts, and now opens its writers after the truncation.
- **Cost.** A peer's truncation makes such a node hold the inode lock during a shrink, and with an `O_RDWR` handle take the write lock.
- **Later.** A first writable descriptor that was opened after the truncation still had the old size. Since [bug 2561](bug-2561-size-after-peer-truncation.md), every push lowers it.
