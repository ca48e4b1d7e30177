# 1261: a hidden caller's `RWF_NOAPPEND` is ignored beside a local append

- **Found by** an independent model tester, on one node and without a fault.
- **Symptom.** Beside an appender and a loop of `pread`, 644 of 14,388 overwrites landed at the end. Release 0.3.1 does that beside a loop of `open`; the fix of 1242 added the trigger `pread`.
- **Cause.** `DiscountRunningWrite` sets the lower bound of the kernel's size to 0, which made every offset a possible append. That also gave asynchronous writes more `EINTR`: 44 instead of 8 in about 20,000 calls.
- **Fix.** Append offsets keep the bound from before that reset (`min_size_after_write`), until a shrink or a reply lowers it. An append takes its offset under the inode lock, by when the previous writer has raised the size.
- **Rejected.** Lowering the bound to its value from before the running write would still misplace an overwrite of the newest record.
- **Test.** Both variants of `regression.1261` fail without the fix.
- **Cost.** None.
