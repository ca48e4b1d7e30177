# 1261: a hidden caller's `RWF_NOAPPEND` is ignored beside a local append (open)

- **Found by** an independent model tester, on one node and without a fault.
- **Symptom.** Beside an appender and a loop of `pread`, 644 of 14,388 overwrites landed at the end. Release 0.3.1 does that beside a loop of `open`; the fix of 1242 added the trigger `pread`.
- **Cause,** by reading. `DiscountRunningWrite` sets the lower bound of the kernel's size to 0, which makes every offset a possible append. That also gives asynchronous writes more `EINTR`: 44 instead of 8 in about 20,000 calls.
- **No fix was tried.** The bound could fall only to its value from before the running write. The fix of 1242 stays, because that bug lost the stores of ordinary programs.
- **Test.** `regression.1261`, an expected failure.
