# 1402: `lseek` waits 200 ms after a local write and a peer's truncation

- **Found by** an independent model tester, without a fault. No release has it.
- **Symptom.** `lseek(SEEK_END)` returned the correct size, but only after 200 ms.
- **Cause.** `WaitForLastWriter`, from the fix of bug 1243, waited until its timeout for the inode lock, which that `lseek` held.
- **Fix.** The request of `lseek` clears `replied_write`: its caller holds the inode lock, so the last writer has raised the kernel's size.
- **Test.** `regression.1402`. It passes once any of 50 rounds is shorter than the timeout.
- **Cost.** None.
