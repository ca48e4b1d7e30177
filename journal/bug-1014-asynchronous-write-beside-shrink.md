# 1014: an asynchronous write left the kernel's size too small

- **Found by** an independent model tester, in 186 of 427 rounds.
- **Symptom.** After a peer's truncation and an AIO write, `RWF_APPEND` overwrote synced bytes, `sendfile` was short, and mappings raised SIGBUS.
- **Cause.** The kernel does not raise its size for an asynchronous write that started within it. After a shrink in between, the node assumed that it had.
- **Fix.** A write that ends between the kernel's size and one from before a shrink raises the size before its reply. The fix of 1013 alone made the tester's script pass, but not the test.
- **Test.** `regression.1014.size_after_write`, which fails without the fix.
- **Cost.** After a peer's truncation of an open file, one helper call per extending write without `O_APPEND`, up to the old size.
